# What identifies each message and shared segment

## Problem

Testers (models) made 4aa466f6 commit wrong steps on healthy hardware in three ways. All had one cause: a counter that restarts with
its process, or that a process can return to, was taken for a name. See `bugs/stale-workers-sums-enter-later-step.md`,
`bugs/old-announcement-maps-other-steps-weights.md` and `bugs/stale-launch-displaces-current-launch.md`.

## Options

| Option | Outcome |
|---|---|
| Random offsets for generations and ids | Rejected by reading. The boundary store orders generations, and the auditor compares one with 1 |
| A session id in every message | Rejected. Each new message type could forget it |
| A session id in the handshake between workers | Chosen. It covers all message types, and a refused link is a case that the pool already handles |
| Also the target's beacon in that handshake | Not needed for a right result: within a session, ids are unique, so a misdirected link matches nothing or gets the right weights. Probes check the beacon |
| For segments, the generation of each chunk under the lock | Rejected. It repeats across sessions, and says nothing once the lock is overridden |
| A claim number for each segment | Chosen |

The session id is a hash of the peer's beacon, which has 64 random bits from each process. The simulator therefore draws no further random number.

## The pool protocol

A worker has one link to its peer for life. So everything on that link belongs to one session, and so does every link between workers.
Within a session, roles, inputs, lineages, nodes and probes have ids from one counter, and each publication of weights has its own generation.

| Message | Identified by |
|---|---|
| `Registration`, `Rejection` | The link. A launch id has 40 bits of the session id, and must be pending. A pilot's ids have 32 random bits of its process. `killed_worker_id` counts only if this session admitted that worker |
| `Setup` | The link; only the first counts. Kept weights count only with the digests that it names |
| `DesiredState`, `Report` | The link and a sequence number |
| `CanaryMismatch` | The canary's seed, precision and answer |
| `AttemptFailure`, `AuditResult`, `BoundaryMismatch`, `SumMismatch`, `SumCheckRequest`, `SumCheckResult` | A role id, which an `AuditResult` has in its term |
| `HostFault` | The link. It accuses only its sender |
| `Offer` | Node id, input id, role id and the role's offer count |
| `Credit`, `SumSize`, `Sum` | Those ids, and only on the link that the offer has bound |
| `StagedSums`, `StagedSumsRead` | The segment's random name, and a batch id that the reader finds in it after copying |
| `WeightRequest` | Generation, and the requester's entry count on that link |
| `Weights`, `MissingDeltas`, `WeightMismatch`, `CorruptWeights` | Generation. Its weights never change, so a message from an earlier entry is still right |
| `SharedWeights` | Generation, the segment's random name, and its claim number |
| `Boundary`, `CheckpointRequest` | Generation and lineage id. A holder could keep a previous session's boundary, and then drop all of lower generations; the handshake ends both |
| `BoundaryOffer`, `BoundaryCredit`, `CheckpointReply` | The link and a role id |
| `Credit.weight_location`, `Boundary.unverified_location` | A hash of the segments' names and, new, their claim numbers. A holder that had fetched a generation again would have verified other memory than the producer used |
| `EchoRequest`, `EchoReply` | A probe id, and the target's beacon |

## Other protocols

These were checked by reading.

| Message | Identified by |
|---|---|
| Pilot: `HostPlan`, `RunFinished` | The link. They carry no id, and no result depends on them |
| Supervisor: launches, exits and status lines | A worker id, on a socket pair of one supervisor process |
| Mesh: all | The handshake's fields, and only a member's current link counts |
| `Prepare`, `Promise`, `Accept`, `Accepted`, `Chosen` | A durable ballot and incarnations; a step and record hash |
| `Recover`, `RecoverReply` | A nonce that starts at 62 random bits in each process |
| `Plan` | Step, ballot, sequence number and settings id. No result depends on it |
| `PoolSum`, `FinishedChunk` | Step id with parent and settings, epoch, and a checksum or digest. Hold ids start at the process's nonce |
| `Heartbeat` | The link and a sequence number |
| `Failure` in a heartbeat | A whole step id for a halt. A repair matched only the step number, and now also the settings id. A plan has no parent id, so a failure on other weights of that step and settings can still cost a repeat, never a result |
| `Fetch`, `FetchReply` | Kind, step, digest and index |
| `Approvals`, `UpgradeReport` | Their approvers' sequence numbers; a run id and an approver id |
| `Padding` | Nothing depends on it |
| Relay messages | The fork id in the handshake. Members authenticate each other inside a circuit |

## Shared memory

| Segment | Identified by |
|---|---|
| Weights | A random name, checked after opening, and a claim number, checked before and after use. The number continues across `exec` and across freeing the pages |
| The base of a delta | Its generation is only a hint, also in another session's segment. The result's digest decides |
| Staged sums | A random name and a batch id |
| The state cache | A logged checksum of its content |

## The simulator

It gave every worker an address of its own, so no stale worker ever reached a new one. Now the workers of a restarted peer get the
addresses of their predecessors, and links compare handshake fields. `PoolSimulation.restart_peer` leaves chosen workers running. With the session id
taken out of the handshake, it committed a wrong first step in 24 of 24 runs with one aggregator, and in 3 of 8 with two. A first step
is audited now, which turns that into the exclusion of a healthy host, so the test uses the second step.

The model check of a segment claimed and wrote in one move, so it could not see a claimed segment with old values. With two moves, it
finds the bug as soon as the claim number is the generation. It has 12,869 states instead of 2,835.
