# The check of the promises, with two open steps, relays, masks and Muon

A model that had written none of the product listed its promises from the brief and the manual, and checked them on real processes.

## The problem

[The earlier independent check](independent-check.md) trains GPT-2 with AdamW, one open step, an address for every member and no mask.
So it reached none of the four new features. No run of it had lasted an hour, and only planted bugs had shown that its checker can fail.

| Option | For | Against |
|---|---|---|
| **Two more workloads in `tests/audit/`** | One driver and one checker. It needs no privilege, and its scenarios apply unchanged | Its proxies stall TCP streams, and neither delay nor drop packets |
| A second driver with network namespaces, outside the repository | Packet loss, several hosts in a pool, flipped bits | 1,300 lines that repeat most faults. It needs root, and has neither relays nor masks. It served for the further runs below |
| `tests/soak/leaks.py` with the new features | It measures growth | It imports the product, kills only workers, and runs no reference |

```sh
python -m tests.audit DIR --workload pipelined --seconds 420 --seed 21
python -m tests.audit DIR --workload soak --seconds 3720 --seed 11
```

Five peers train a small Llama with Muon, `gradient_delay = 1`, int8, a z-loss, masked documents and masked chats, 13 shards a step. Three have
no address. The other two and a `burstmesh relay` forward for them. One pool is relayed, and one is a pilot with two aggregators. Workers are capped at 160 MiB.
The record has every line that a process prints, every command's result, and each peer's `status` twice a second.

## Promises

| Source | Promise | Check |
|---|---|---|
| Brief | Peers at step k have one checksum | Every checksum in any output, `status` or `log` against every other |
| Brief | Each shard counts once, and the result equals a single machine's | Those checksums, the losses and whole logs against `reference`; `verify --recompute` |
| Brief | A committed step is on a majority's disks, and is never lost | All peers are killed, two disks are damaged, and all restart without workers. Every reported step is in a final log. A peer with an intact disk starts after the last step that it printed |
| Brief | No step is partly applied | Exports of running peers equal the reference's, byte for byte |
| Brief | A minority commits nothing | Splits of 2/3 and 2/2/1. The stalled peers learn at most one more step, although two are open |
| Brief | A majority goes on, and reassigns shards | Steps commit during splits, one-way cuts, and a pause and a cut of 75 s |
| Brief | No worker exceeds its cap | `VmHWM` every 2 s, and the pools' counts of memory kills. Splitting is in the further runs |
| guarantees.md | Two bad disks of five are tolerated. A restored peer is not current before it has caught up | Wiped, restored, truncated and corrupt disks, also under a running peer, with a kill during the catch-up |
| guarantees.md | A full disk stops votes until it takes writes | `RLIMIT_FSIZE` |
| guarantees.md | Only a faulty machine is excluded | No verdict in any log or `status` |
| guarantees.md | Messages may be lost or altered | Inverted bits, resets, throttled links, random bytes, and single connections that fall silent for good |
| firewalls.md | One running relay connects all members | Two of the three relays are killed or cut off, and eight steps must commit |
| firewalls.md | Without a relay the run stalls | The three members without an address are a majority, and must commit nothing |
| firewalls.md | A relay follows changes of members | A removal, an addition and a new key, each with a restart of another member |
| numerics.md | The config decides a step's weight version, and timing never does | Amendments turn the delay off and on within a few steps, and change the precision, batch and data position, during faults |
| operations.md | A majority's list commits | The reference uses the driver's list, and not the log's |
| monitoring.md | A stall names its cause, and ends with it | `no majority` and 503. After each scenario, all five are healthy and two steps further within 60 s |
| commands.md, workers.md | Signals end a process cleanly, and its workers with it | Exit statuses, tracebacks and surviving descendants |
| formats.md | Disk use is bounded, except for a record a step | Counts of gradient files, and the soak's samples |
| models.md, configuration.md | The masks, the z-loss, Muon and the delay compute what the manual says | A separate comparison with PyTorch, below |

Not checked: power loss, clock jumps, upgrades, `join`, HTTP proxies, credentials and the other statements on security, remote corpora,
custom models, the `command` and `lambda` launchers, a peer's memory budget, and any model above 30M parameters.

## The checker can fail

After a run without a violation, the driver changes the record in up to 13 ways, one at a time: a checksum, the reference's loss, a step that no log has,
a lost step, an export, a stale peer, a minority's commit, a worker's peak, an exclusion, a traceback, an amendment, a feature's count, and a leak of descriptors.
It fails unless the checker names that promise each time. It rejected every change that applied to the records below.

## Runs

On three cores of a Zen 3 machine with load averages of 20 to 350, often beside a second run.

| | Check, seed 21 | Soak, seed 11 | Soak, seed 12 | **Last check**, seed 22 |
|---|---|---|---|---|
| Commit | 83d37cd4 | 2b94beed | 4fc80731 | 6671c62d |
| Minutes with faults; steps | 7; 591 | 62; 8,691 | 60.5; 7,601 | 8; 1,005 |
| Stops of peers, relays and pilots, the final ones included: SIGKILL, SIGTERM, SIGINT | 26, 20, 1 | 363, 63, 56 | 378, 59, 55 | 50, 33, 7 |
| Pauses of peers and of the relay | 3 | 189 | 204 | 3 |
| Signals to workers and supervisors | 12 | 603 | 608 | 49 |
| Damaged disks, of which wiped and restored; full disks | 13, 4, 2; 2 | 189, 25, 24; 64 | 197, 18, 20; 54 | 27, 5, 5; 4 |
| Splits, partial cuts, cuts of 75 s, and losses of two or all relays | 4 | 48 | 49 | 6 |
| Rounds of stalled, throttled, corrupted or reset links, or of random bytes | 6 | 132 | 202 | 25 |
| Changes of members; lists of amendments; restarts of all without workers | 3; 1; 2 | 12; 6; 1 | 12; 6; 1 | 6; 1; 4 |
| Checksums compared; exports | 5,343; 1 | 62,609; 40 | 57,466; 39 | 7,931; 6 |
| Replies to `status`; those with two planned steps | 2,808; 2,549 | 27,068; 25,102 | 26,880; 25,025 | 3,628; 3,270 |
| Those with a member as relay; with the standalone one | 1,107; 1,402 | 11,641; 7,183 | 11,469; 7,530 | 1,392; 1,277 |
| Reported violations | 0 | 11 | 8 | **0** |

The soaks' 19 reports are two [errors of the driver](#wrong-guesses-and-mistakes-in-the-driver). A third soak, at cc40c54a with those fixed, ended after 47 minutes with another one.
So no soak of an hour has exited with 0, and none ran at the last commit.

**Verdict: no checksum, loss or export differed from the reference's, no step was lost, no minority committed, and no cap was exceeded.**
The largest worker of the first soak peaked at 53 MiB, and its longest time without a commit was 22 s.

Two peers, the relay and the pilot ran for that whole soak. These are the medians of its second and last fifth, 5,860 steps apart:

| | Memory, MiB | Descriptors | Threads | Records on disk, MiB | Snapshots and gradients, MiB |
|---|---|---|---|---|---|
| The peer that relays | 83.1, 87.3 | 73, 73 | 37, 37 | 4.5, 18.0 | 17.1, 17.1 |
| The peer without an address | 78.1, 82.7 | 63, 63 | 37, 37 | 4.8, 18.8 | 20.3, 18.0 |
| Its largest worker | 30.6, 30.8 | 20, 20 | 5, 5 | | |
| The relay | 42.0, 42.1 | 18, 18 | 1, 1 | | |
| The pilot | 34.9, 34.9 | 16, 16 | 5, 5 | | |

The records take 2.4 KiB a step. A peer's memory rose in a few jumps, which became rarer. In the second soak the two peers gained 2.5 and 1.9 MiB in 4,276 steps, and no descriptor or thread.
An hour cannot tell that from a leak of under 1 KiB a step.

## Finding

**A task without targets cleared a suspect host.** With a loss mask, a shard that holds only a prompt has a loss and a gradient of zero on any machine.
Its audit counted as a confirmation, so a host with a wrong constant in its loss kernel then committed a loss of 5.6508 for 5.5907. It repeated 2 of 2 times, and not with short
prompts. It came from reading the audits with masks in mind; no random fault found anything. [Commit 813e3d04](bugs/task-without-targets-clears-suspect.md) fixes it, and the same script then passes.

## Further runs

`reference` shares the data and optimizer code with the peers, so both could be wrong together. A throwaway script therefore trained 14 steps with
`transformers` and `torch.optim.Muon`, from the manual alone: each document by itself, with amendments that turn the delay off and on. It took the tokens and masks from `burstmesh batch`.

| Against three peers with `"full"` precision | Largest difference of a loss | Of a matrix's change, relative |
|---|---|---|
| Text and chats, 94 to 179 targets a step | 0.0005 | 0.063 |
| Long prompts: no target in 8 steps, and 2 to 26 in the others | 0.004 | 0.13 |

The second column's cause was not isolated. Muon enlarges the small singular values of a gradient of few tokens, and with them the rounding noise.

| Subject | Result |
|---|---|
| Masked documents of 1 word and of up to 3,000, at a context of 4,096 and the smallest accepted cap | Peaks of 53 of 129 MiB (native), and 202 to 238 of 386 or 406 MiB (torch) |
| 600 steps, of which 246 or 386 have no target | The loss guard does not halt the run |
| The namespace driver at commits up to cc6e0574, with Muon and the delay: mixed faults, outliers, miscomputing hosts, reducers, and weight caches at the smallest cap with flipped bits | No violation in 987 steps, with 57 stops, 33 cuts, 12 pauses, 14 bad disks and 26 rounds of flips |

## Wrong guesses and mistakes in the driver

- Expected from reading, and not found: a count of targets that outlives an amendment, a flag bit written into a cached block, and a loss guard that takes a step without targets for a low loss.
- The first amendments changed the context length of a source of chats. `amend` and `reference` refuse that, as documented.
- The first limit on a directory's files counted `timeline/`, which fills for 200 steps. Its bytes still count.
- It also counted TensorBoard's files, of which each start writes one. So it reported three peers that had restarted about 80 times.
- The driver ran as a shell's background job, which ignores SIGINT, and its peers inherited that until their imports had ended. Eight SIGINTs of the first soak, all within 1.5 s of a start,
  therefore did nothing. Of five early signals, four were lost with an ignored SIGINT, and none with the default. The driver now restores the default.
  Without these two kinds of events, the first two soaks' records have no violation, and all their tampered copies are rejected.
- With the default restored, such an early SIGINT prints Python's `KeyboardInterrupt` traceback. The manual promises nothing else. The checker now accepts that as a process's only output.
- The third soak restored the `data/` of a wiped peer that had not yet created one, and the driver raised an exception. That has
  [since been fixed](bugs/promise-check-crashes-without-data.md). The record lacks the final logs, but its 43,865 checksums of 5,767 steps equal those of `reference` at 6671c62d.

## Soaks that exit with 0

Each ran for over an hour with `--workload soak`, on a machine with load averages of 20 to 120.

| Code | Steps | Faults | Violations |
|---|---|---|---|
| The first fixes of identifiers, audits, spill files and numerics after 4aa466f6 | 14,763 | 2,963 | 0 |
| Commit bd8fa8b9 | 11,304 | 2,613 | 0 |
| Commit 018ba3d9, seed 31 | 12,267 | 2,419 | 0 |
| Commit 86621c8c, seed 41 | 19,448 | 2,829 | 0 |
| Commit 41337519, seed 42 | 27,309 | 3,122 | 0 |

With seed 41, the checker rejected all 14 tampered copies. Only the last soak's code has the withdrawals of a restarted peer's sums. It lacks the last fixes of credentials, forks and custom models.

At commit 9d2b154d, which has those, `--workload pipelined --seconds 420 --seed 43` committed 3,223 steps under 296 faults, with 0 violations.
An independent tester's load driver, with the gradient delay, pilots and restarts, committed 886 steps there, and its checker found them equal to `reference`.
At commit a6521a43, after the last fixes of pools and the reducer, the same workload with seed 51 committed 1,315 steps under 177 faults on a loaded machine, with 0 violations.

## Older reports of stalls, crashes and false reports

A model compared the journal's remaining admissions of these kinds with the code. Except where a row names a run, it only read.

| Report | Verdict |
|---|---|
| EACCES or EPERM from a write ends a running peer | A bug, reproduced and [fixed](bugs/write-without-permission-ends-peer.md) |
| Retracted shards that move to another lab count as useful twice | A bug, and [still open](bugs/repeated-shards-count-as-useful-twice.md) |
| `log` stops silently at a corrupt entry; `verify` passes a reference run's truncated log, or rejects an abandoned download; `export` refuses a log that is ahead of its state | Fixed since: `check_log`, and the log's `held_step` |
| An attempt waits for weights through a throttled aggregator; link estimates outlast a slowdown | Fixed since. With an aggregator 40 times slower, the attempts moved and the step took 32 to 34 s instead of 9, in three simulated seeds |
| The only computing host's non-finite gradient halts the run | The verifier now repeats it. The same fault twice on the peer's machine is a known issue |
| `log` omits a lone member's voted step; no held-out loss while its record is lost | Nothing false is shown, and no promise covers them |
| A `readmit` that is repeated after a lost reply exits with 2 | Its message is true: the host is no longer listed |
| ESTALE for over 3 s on a read outside the disk queue | The peer can exit sooner than the minute that writes get. Nothing is lost, and a restart is the remedy either way |
| `upgrade --withdraw` without a majority; rescue advice without the other labs | Each message states its caveat |
| A custom model's compiled variants or fp32 LSTM exceed the plan | The kernel still enforces the cap, and the pool takes a smaller plan |
| Waits for a majority, a lost record, a departed member, approvals, disk space, or another backend's listing; a lagging peer that misses a halt; a suspect name that stays listed; a healthy host that a faulty peer machine excludes; different initial weights | Designs: progress would need evidence that the peer lacks |
| False `slow_link` verdicts and failed probes, idle pools, a peer that the others outrun, tasks that return to paused workers, slow links, large pools, and the estimates of `plan` and `doctor` | Speed, or stated estimates. No result depends on them |
