# Control entries in the log, and the fence of a cold start

## Problem

Two problems had one cause: a Paxos slot was a training step, so nothing could commit without a gradient.

- A mesh that returned to its backups decided old steps again under the same identity. A member that lagged in the common prefix contradicted
  neither history, so a later restore of the abandoned one could [outvote](bugs/lagging-member-copies-abandoned-history.md) or
  [silently replace](bugs/abandoned-history-replaces-voted-step.md) committed steps. Four attempts withheld logs that might have been restored.
  A restore is not observable, so each either missed a kind of restore or stalled healthy meshes.
- Operators' decisions needed [a second replication protocol](approvals.md). They [use the new entries](decisions-in-the-log.md) now.

## Design

Nothing is detected and nothing is withheld. Every recovery that too few *fenced* members support commits a `Fence`, an entry with a random id.
No new step commits until a cold start's whole count of members (3 of 3, 11 of 16) has logged it. `mesh/consensus/recovery.py` has the argument.

### Where the entries are stored

| Option | Outcome |
|---|---|
| Entries as frames of their own in `log`, with the next record's `parent_hash` naming the last one | Rejected on paper. Every reader, the archive, the repair, the snapshot download and `fork` index the log by step, and seven places take a record's `parent_hash` for the previous record's hash. Each would need gaps and repairs for a second kind of frame |
| The entries since the last record in the vote state | Rejected on paper. Each promise would carry all of them, and a lone member would have only one current copy |
| **The next record includes them, and `log-tail` holds them until then** | Chosen. It is still one hash chain. Only the tail needs new code for storing and fetching; abbreviation, repair, download and fork did not change |

A record without entries hashes as before, so no log is rewritten. A command is stored as opaque bytes, so a new one changes no format.

The price: the entries between two records must fit one message of 16 MiB, beside up to 4 MiB of amendments. A fence has about 130 bytes. A command that
can be large needs a limit on their sum in a mesh without a next step. A record that no member has loses its entries, and cannot be rebuilt from its hash.

### What the first design got wrong

| First rule | Why it failed | Rule now |
|---|---|---|
| A fencing peer reports itself unrecovered | By reading: of four members with one cut link, only two reach a cold quorum. They are no majority, so their fence needs the votes of the other two, which needed them recovered | Paxos recovers as before. The fence is a layer on top, and a peer that recovers from fencing members is fencing too |
| Only a cold quorum that has logged its fence ends it | A peer with a cut link never hears one | Enough fenced members with prefixes of its log end it too, as they would end a recovery |
| A fencing voter refuses a new step | By reading: a step that is proposed just before the fence's request occupies the only open slot for good | The leader proposes a new step only with a fenced majority. A voter has no rule |
| A recovery reply from another history does not count | By reading: its heartbeat's higher incarnations still made the healthy majority recover, which then needed that reply | A contradicting member is unreachable for both sides, and incarnations count only from reachable members |
| The cold quorum logs the fence through ordinary catch-up | A wiped member would delay the others by its snapshot's download, and one at its `--until-step` for good | A member that lags behind a fence copies the records without their state |
| A finished mesh always has a leader | The amendments' rules rely on its having none | It elects one while any member has a request |

Treating a contradicting member as unreachable replaced three heuristics: the refusal of fetches that might end a majority, the periodic comparison
of one record by a peer whose log is ahead of its state, and a former lone member's check of fetched records. It also ends the false
["this machine is faulty"](bugs/contradicting-peers-report-healthy.md), since no proposal crosses between two histories. A peer now exits only if it
reaches a contradicting majority itself; before, one member's record could end it.

## Model check

`tests/simulator/test_fence_model.py` searches three peers, one bad disk at a time, one new step and three fences. Every peer starts from a backup, and any can
restore the abandoned history. It uses the real quorum functions, but atomic messages.

| Rules | Result |
|---|---|
| No fence | A majority contradicts a reported step, after 148 states |
| No comparison of heads | The same, after 92,484 |
| A fence on a mere majority | The same, after 50,905 |
| All, with fixed members | No violation in 143,627 states |
| A removal in the abandoned history; in the new one | None in 198,879; 364,946 |
| An addition in the abandoned history; in the new one | None in 267,513; 47,797 |

The tests bound the last four to two fences. The check of the real core, with messages in flight, now also lets an entry compete with a record for a slot.

## Simulated restores

The earlier sweep's script was not kept, so this is a new one of 400 seeds. A mesh of 2 to 5 members trains, and in half of the seeds adds or removes a member. Every
member then returns to a random live backup and starts within 3 s. In 30% of the seeds one is wiped instead, and in 30% a link is cut. It has resumed
once a majority has a step beyond the abandoned history, within 25 s.

| | Resumed | Stalled | A member exited |
|---|---|---|---|
| c352daf4 | 347 | 51 | 2 |
| With the fence | 349 | 47 | 4 |

No stalled peer waited for a fence. They waited for a recovery that needs a removed member or the cut link, or had a `members.toml` ahead of every log.
The first start's fence shifts the backups' contents, so 20 seeds changed their outcome, in both directions. The 338 that resumed in both did so
a median of 0.0 s later. In the three exits that were examined, a joiner's backup was later than all old members', which did not know its key.

## Cost

All peers reboot and start at once, in the simulator, with round trips of up to 0.18 s. Three cold starts in a row, in simulated seconds:

| Members | Until all have recovered: before | With the fence | Until two steps have committed: before | With the fence |
|---|---|---|---|---|
| 3 | 0.65, 0.60, 0.50 | 1.75, 1.10, 1.20 | 5.70, 5.30, 4.60 | 6.85, 5.10, 4.50 |
| 16 | 1.25, 1.25, 1.10 | 3.55, 2.25, 6.15 | 9.25, 6.35, 6.30 | 6.05, 5.70, 6.15 |

Fencing peers are planned for, so the fence overlaps the pools' start and the first step. Each member has its own fence, since only its own random id
shows it that an entry is no older than its start: up to 16 entries, each with one round of votes and two fsyncs. A reboot of single members needs none.

Three real peers on three cores of a shared machine, with a tiny model, restored from copies. Seconds from the first status of all three, alternately:

| | Until all have recovered | Until all have the next step |
|---|---|---|
| c352daf4 | 0.49, 0.68, 0.71 | 1.03, 1.43, 1.23 |
| With the fence | 0.31, 0.36, 0.65 | 1.02, 1.11, 1.47 |

On one machine the fence is below that measurement's noise.

## Independent check

A model that had not written the fence tried to break it, with tiny models on a loaded machine. Unless a row says otherwise, the peers were three real processes,
each case ran once, and it ended with `verify` and the checksums of a reference run.

| Case | Result |
|---|---|
| `upgrade` of a running mesh of c352daf4: all up; with pilots; a member down that follows later; a rebooted member that staged nothing; a lone member; behind an old relay | 6 of 6 |
| All stop at one `--until-step`, with pilots; all lose `/dev/shm` while two have voted for an unlogged step of c352daf4 | 2 of 2. The voted record kept its hash, and the fence followed it |
| 10 reboots of all under load. In 7, some or all were killed again within 30 ms of a write to `log-tail` | No reported step changed |
| 6 restores of live backups up to 31 steps apart, on two or all members, one with a wiped `data/` | All resumed. A later backup of an abandoned history exited, `verify` named the step, and the error's remedy worked |
| A member at `--until-step 5` in a cold start at step 30 | The others trained. Its `log` then shows 30 steps, and its `export` gives step 5 |
| An addition and a removal in the first step after a cold start, and a reboot right after the removal | Resumed |
| A finished mesh with corrupt, empty and missing tails, a wiped member, and then an extended fork (compared only with its parent) | Resumed. **`verify` called a corrupt tail intact,** which is fixed |
| A live backup across a change of members | All exited after 60 s, and the named `fork` continued |
| Two runs of a load driver with its own checker: an upgrade under faults, and finishing and extended runs with a gradient delay. Together 47 reboots, 4 changes of members and 2 forks | No violation |
| A third, which diverged | It halted. Its fork then waited, as documented, since the driver's operators had withdrawn their common approval before the first step |
| Simulator: 80 seeds of 3 to 10 members with three power losses of all, right after a commit and again during the start. From 8 members on, the longest logs start late | No exit, stall or violation |
| Simulator: 200 seeds with up to 4 corrupt records of one member, partly with its snapshots, gradients or tail, and half of them with a reboot of all | The same |
| Simulator: 8 cold starts with members at their `--until-step` | As with c352daf4. A paused member does not recover while a vote for the next step is pending |

A power loss alone cannot end a late member. A logged slot has a majority's durable votes, every cold quorum includes one of them, and a leader proposes
what it inherits before a fence. That takes a restore, or more bad disks than are tolerated.

## Limits

- The cold quorum must stay up for those further seconds.
- A step that a backup had voted for commits before the fence.
- Steps that are decided again now always have other hashes. A member whose backup is later than all others', but unreachable for them or with a gap
  in its log, exits even if the weights are equal. Before, it rejoined if the records happened to be equal.
