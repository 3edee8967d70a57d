# The independent check

## The problem

The simulator and the history checker were written together with the code that they test, and import
it. A wrong assumption could therefore be in both. This check was written afterwards, by a model that
had written none of the product, from the documents. `tests/audit/` imports nothing from `burstmesh`
or from the other tests. It uses the command line, `/metrics`, `/health`, signals, file operations
and its own loopback proxies.

Training is deterministic, so a lost step is recomputed and leaves no trace in the checksums. The
durability scenario therefore restarts every peer with `--workers 0`.

## The workload

Five peers train a 1.2M-parameter GPT-2 with odd sizes, two chunks in each large stage, 17 shards a
step and held-out shards every fifth step. One pool is relayed, with 10 workers and a fan-in of 3.
Three are direct. The fifth consists of pilot workers behind a proxy. The snapshot intervals are 3, 4,
5, 7 and 16 steps, so the peers prune at different steps. Workers are capped at 160 MiB.

## Promises and checks

| Promise | Check |
|---|---|
| P1: one checksum for each step | Every step in any peer's output, `status` or `log` is compared with every other |
| P2: equal to the reference | The same against `reference`; whole log lines too, and `verify --recompute` of the last step |
| P3: no reported step is lost | Two peers are cut off, three commit, all are killed, two of those three disks are damaged, and a random half reboots. Without workers, all five must reach the highest reported step |
| P3: no step is partly applied | `export` of a running peer equals the reference's export of that step, byte for byte |
| P4: a minority commits nothing | In a 2/3 and a 2/2/1 split, the stalled peers learn at most one more step |
| P4: a majority goes on | The side of three commits four steps, also when half of the other directions stall |
| P5: the memory cap | `VmHWM` of every worker every 2 s, and no out-of-memory report. The model is small, so this does not exercise splitting |
| Two bad disks of five are tolerated | Wiped, restored from an inconsistent copy, inverted bytes, truncated and removed files; also under a running peer, and with a kill during the catch-up |
| An old disk is not reported current | A peer that is `healthy` after a wipe or restore is at most one accepted step behind what was reported before |
| A full disk stops votes, and ends unaided | `RLIMIT_FSIZE` of 0 to 5 MB, which also tears writes. Once by hand on a full tmpfs, with a restart while it was full |
| A stall explains itself | A minority's `status` says `no majority`, and `/health` is 503 |
| A stall ends with its cause | After each scenario, all five are healthy and two steps further within 60 s |
| Killed workers are replaced | SIGKILL, SIGTERM and SIGSTOP of workers and of supervisors |
| Bad bytes close only their connection | Random bytes on the peer port; bits inverted, connections reset and links throttled by the proxies |
| Refusals name the cause, while training goes on | A second process on a directory, another seed with and without data, a corpus with other contents |
| Signals end a process cleanly | Exit status 0 after SIGTERM or Ctrl-C, and no traceback or unrequested exit anywhere |
| Nothing is left behind | Every descendant has ended 15 s after any signal, SIGKILL included |
| Disk use is bounded | At most six snapshot intervals of gradient files |
| `log`, `export` and `verify` work on a running peer | They must exit with 0 |
| Members can change | Removal, addition and a new key, each with a restart of another member during the change |
| Assistants change no result | `long` workload: computing workers are killed or terminated until the pool counts 10 assistants. Preemption was checked likewise until it was removed |
| Compressed weights are lossless | `long`: only a relayed pool behind a slow proxy computes, and loses workers, until it counts 30 compressed seeds |
| Peers may own chunks without computing | `wide`: behind slow uplinks, peers without attempts send bulk data to all others. Two of them then fail, and the rest must commit |
| A record that fails authentication closes only its link | Bits are inverted anywhere in a batch, record headers included, until peers have logged 20 rejections |
| A full disk does not affect links | Half of the full disks also lose all their connections |
| Data of 0.1.0 resumes, also after a corpus URL's query string is moved | Once with that release's code and a server that requires the query; then `tests/peer/test_stored_format.py` |
| A mere restart needs no recovery; `verify` finds corruption; another run's data is refused | By reading the code, then by the tests named below |

Not checked here: power loss (SIGKILL loses no unsynced write), clock jumps, the torch engine, meshes of
other sizes, credential expiry, gradients that are not finite, and memory growth over long runs.

## Runs

Four runs on four shared cores, with `--seconds` 170, 170, 150 and 200, had no violation. The driver
gained scenarios between them, and seeds 2 to 4 ran subsets. Together they committed 2,209 steps, and
showed 8,834 checksums and 14 exports. The largest worker peaked at 58 MiB.

| Fault | Count |
|---|---|
| Processes stopped by SIGKILL, SIGTERM or Ctrl-C, the final stops included | 203 |
| Damaged disks: 14 wiped, 4 restored, 47 with corrupt, truncated or missing files | 65 |
| Full disks; pauses of up to 6 s | 14; 16 |
| Workers and supervisors killed, terminated or paused | 143 |
| Rounds of stalled, throttled or corrupted links; of resets; of random bytes | 19; 17; 18 |
| Restarts of all peers without workers | 5 |
| Splits; partial cuts; pauses and cuts of 75 s | 2; 2; 2 |
| Changes of members; rounds of bad input | 10; 3 |

Two bugs were planted in copies of the source. With a majority of two, both sides of a split went on,
and the check failed. With a peer that drops its log, votes and gradients at every start, the restart
without workers stayed at step 0, and the check failed.

## Findings

The random faults found nothing. All three bugs came from reading the storage code for conclusions
that it draws from incomplete evidence. Each test failed before its fix. None changed a checksum.

| Finding | Cause | Fix and test |
|---|---|---|
| `verify` printed "0 steps, intact" and exited with 0 after one bit of a 36-step log was inverted. A truncated log passed too | A length that points beyond the file looked like an unfinished append, and nothing said how long the log had been | Such a tail is corrupt if it is a complete entry or holds later ones. The stored vote's committed step bounds the log from below. `test_corrupt_entry_length_is_not_taken_for_a_torn_append`, `test_verify_reports_a_log_that_ends_before_the_vote` |
| A mere restart needed recovery, so 2 of 3 peers could not have resumed | After a peer fetched a snapshot, its vote file still named a step whose gradient was pruned. That was taken for a bad disk | The gradient is required only for a step that the restored state lacks. `test_restart_after_fetching_a_snapshot_needs_no_recovery` |
| A peer that had voted for step 1, but not logged it, started with a changed `run.toml` and kept the other run's vote | Only the log tied a directory to its run | The vote does too, and the differing key is named. `test_vote_for_step_1_of_another_run_is_refused` |

Two more came from reading alone, and changed only words:

- A peer that fetches a snapshot logs steps before it holds them. `verify` then reports a mismatch, and
  the troubleshooting page said to delete the data. The message and the page now name the catch-up.
- `members.toml` is what keeps a wiped peer from recovering among former members. A backup of the whole
  peer directory rolls it back too. A mesh that has grown from one member could then go on as that one.
  The guarantees now say to keep the current file.

Left as they are: `log` stops silently at a corrupt entry. `verify` cannot see a cleanly truncated log of
a reference run, which has no vote. A running peer does not notice damage to its own log until it restarts.

## The repeat after later changes

Seeds 20 and 21 ran for 200 s of faults each, on 8-core machines. Seed 21 found two more defects; neither
changed a checksum.

- A byte of a snapshot was inverted while it was being fetched. The read-back noticed, and stopped the peer
  with a traceback. The peer now fetches the damaged chunks again, or skips a snapshot of its own.
- A peer built a TLS context inside its first handshake, which writes a memory file and failed under the file
  size limit that imitates a full disk. Peers now build their contexts when the members are set.

At 4c119e2, seeds 20, 21, 42 and 43 then recorded 450 faults and no violation. Timing is not repeatable, so
`tests/mesh/test_snapshot_download.py` holds the first case.

## The repeat after assistants, compressed weights and batched TLS

By reading the scheduler's conditions, the first workload could not reach these paths: its tasks count as short,
its weights fit in the window of seeds, and its gradient fits in the socket buffers, so no link's rate is
measured. The workloads `long` and `wide` were added. A gradient of 1.9 MB was still too small to make any
peer an idle owner within 60 s (on an overloaded host); `wide` has about five times that.

| Workload, seed | `--seconds` | Steps | Fault events | Paths reached | Largest worker, cap, MiB | Violations |
|---|---|---|---|---|---|---|
| `short`, 70 | 200 | 2,184 | 139 | | 70, 160 | One crash, the third finding below |
| `long`, 72 | 200 | 390 | 158 | 33 assistants, 10 preemptions, 116 compressed seeds, 42 rejected records | 131, 224 | None |
| `wide`, 73 | 150 | 145 | 60 | 12 idle owners, 40 rejected records | 122, 256 | None |

After all the fixes below, at ce9f1e1, `short` with seeds 70 and 71 (200 s each) and `long` with seed 74 (90 s) recorded
254 fault events in 2,353 steps, and no violation. A line added to a copy of the source counted 1,345 chunks that
workers relayed compressed in that `long` run. Three peers of 0.1.0 and the current code also trained 60 steps together,
with one upgraded midway, and equalled the reference.

A throwaway script also ran 203 simulated pools with 2,045 kills, pauses and slowdowns, budgets down to one byte, and
reordered messages. They had 1,358 assistants and 331 preemptions, and no wrong sum or deadlock. With the smallest
budgets, the worst step took 12 times as long as the fault-free one.

No finding changed a checksum. Each test fails without its fix.

| Finding | Found by | Fix and test |
|---|---|---|
| A message over 304 KiB, or over 48 KiB before a large payload, overran the TLS buffer and ended its sender. One worker's order of 50 sequences of 2,048 tokens was enough | Reading | Messages are sent in batches too. `test_messages_up_to_the_limit_of_the_protocol_arrive` |
| Under a limit on file sizes, a handshake could not write its key log, and ended the peer | Reading. The driver never reset a link during a full disk | The key log is a pipe. `test_opening_a_link_writes_no_file` |
| The same limit ended a starting peer, which loaded its key through a memory file | Seed 70 | Keys are loaded through pipes. The same test |
| The native engine sized a stage's workspace for products over the width. A model narrower than 512 with a context of some hundred tokens could fail in step 1, depending on the CPU. Release 0.1.0 has this too | The first run of `long` | The size covers a block of 512 terms. `test_workspace_suffices_for_products_deeper_than_the_width` |
| A relay queued two compressed copies for each neighbor, outside every budget. Among workers that only dial out, one that listens has any number of neighbors | Reading; no breach of a cap was provoked | Copies get a quarter of the reduction budget. `test_queued_compressed_copies_are_bounded_however_many_neighbors_ask` |

`net/records.py` follows RFC 8446 in its nonces, sequence numbers, key schedule, padding, length bounds and key
usage limit. It departs in three ways, none of which matters between two burstmesh processes: it rejects session
tickets and a `KeyUpdate` that requests another, it sends no alerts after the handshake, and it authenticates a
record's outer type without checking its value.

A directory of 0.1.0 whose corpus URL has a query string still serves `log`, `export` and `verify`. `peer` and
`verify --recompute` refuse it until the peer is started with another location, and then give the reference's
checksums. The query string stays in `manifest.bin`, so the changelog says to revoke its credentials.

| Changed test | Verdict |
|---|---|
| A restart takes over 1.57 shards instead of 1.8 | Justified: this is the control, and a restart now skips delivered weight gradients (1.64). The limit on resuming is unchanged. That half did not assert its kill, and now does |
| Assistants in place of the handover | Weaker: the cut link was gone. It is back, with pauses, and with limits of 1.5 and 1.8 shards instead of 2.2 |
| Two parts accepted instead of three (38a0847) | Weaker: no test lost the middle part. An earlier kill gives three again, and each fails in turn |
| The peer waits for a reducer's exit (63c8d80) | It makes the fault certain, but the blocked peer no longer overlaps the handling of SIGTERM. A second test keeps that overlap |
| The fake engine's backward pass takes two thirds instead of half | Closer to the real engine, but it moved the kills of two unchanged tests from the forward to the backward pass. They now run in both |

## The repeat after evicted weights, link estimates and the forked reference run

A third model, which had written none of this code, ran these at 4f3aa10. The `evicting` workload is new: a worker holds
3 of 21 MB of weights, and up to all workers of two relayed pools are paused or killed while attempts are retried.

| Workload, seed | `--seconds` | Steps | Fault events | Paths reached | Largest worker, cap, MiB | Violations |
|---|---|---|---|---|---|---|
| `short`, 90 | 200 | 1,414 | 108 | | 67, 160 | None |
| `long`, 91 | 200 | 346 | 173 | 42 assistants, 105 compressed seeds, 67 rejected records | 129, 224 | None |
| `wide`, 92 | 200 | 162 | 65 | 9 idle owners, 66 rejected records | 129, 256 | None |
| `evicting`, 93 | 200 | 78 | 343 | 37 retries; 27 to 38% of a direct pool's weight bytes for each attempt | 87, 165 | One crash, the first finding below |

After the fixes below, `evicting` with seed 93 (120 s) and three scenarios of `long` with seed 94 (60 s) recorded 375 fault
events in 176 steps, and no violation. Timing is not repeatable, so only its test repeats the first finding.
At 96cbf12, which also has a later change to the link estimate, `wide` with seed 95 (60 s) recorded 25 in 85 steps, and none.

Throwaway scripts covered what the driver cannot reach:

| Subject | Runs | Result |
|---|---|---|
| Evicted weights | 481 simulated pools with 21,202 kills, pauses and slowdowns, each also with resident weights | No wrong sum, stall or exceeded budget. Eviction added at most 4.5 s to a step after its faults |
| Wrong link estimates: none, 0, and 1e-9 to 1e15 bytes/s; constant, drifting or new at every tick | 355 simulated meshes under the usual faults | No crash, stall or violation; up to 5.2 times the duration |
| Of 16 peers, only the three that compute have no estimate | 3 simulated meshes | Every other leader resigns, and the run takes 1.2 to 8 times as long |
| Signals to `reference`, half of them within 12 ms of its first fork; native, torch and custom models | 149 before the fixes | 23 had not ended after 8 s, and 26 others printed a traceback |
| The same after the fixes; native and custom models | 209 | All ended, and left no process. In 2, a second Ctrl-C printed an ignored exception |

One and three processes gave equal checksums with each of the three models, and nothing remained in `/dev/shm`. Reading
found no defect in the pipes for TLS keys and key logs.

No finding changed a committed checksum. Each test fails without its fix.

| Finding | Cause | Fix and test |
|---|---|---|
| A peer applied step 1 twice, and stopped at the checksum mismatch | A byte of its log was inverted during the replay at start-up. The restore read the state's record a second time, got none, and paired the state of step 1 with the head of step 0. Only this larger model made the replay long enough to be hit | The restore keeps the record that it used. `test_head_matches_the_state_if_its_record_becomes_corrupt_during_the_restore` |
| `reference` ignored a signal during its forks, or printed a traceback | Python discards an exception in a fork's hooks, and a new child still had the parent's handlers | The signals are blocked during the forks. `test_signal_during_a_fork_ends_every_process` |
| It hung after Ctrl-C if a child was killed or paused | The executor's shutdown waits for every child, and a killed one can hold the queue's lock | The children are killed first. `test_signal_ends_every_process` |

Left as it is: a peer whose estimate is so low that it gets neither shards nor chunks sends nothing that could raise it. If its
download rate does not double, only a restart brings its pool back. This follows from the code, and was not provoked.

| Changed test | Verdict |
|---|---|
| The smallest budgets, relayed: over 1.5 copies instead of 9 | Too weak: resident weights also passed, with 1.8 to 2.1 copies. Evicted ones gave 7.3 to 10.0, so 9 no longer holds. The limit is now 3, for two rounds of tasks |
| Noise of 8% in link rates instead of 18% | Weaker, because the planner is: 18% now changes the contributors, and the busiest link carries up to 2.83 gradients instead of 2.06. That is the price of telling 150 from 200 Mbit/s. The test now covers -12 to +14% in every order, and another bounds the load at 18% |
| The rewritten `test_neighbors.py` | Stricter on socket buffers, but it had lost the mesh of two and the expiry by sent bytes. Both are back, with a case without acknowledgements |
| The tests removed with preemption | Their assertions went with the feature, but so did the fault of a slightly slow worker with a large task. The simulated test and the audit's scenario are back, and assert the delay and the retries |

## `verify` during a snapshot download

`test_kills_at_named_points` failed once in CI. A restarted peer installed snapshot 144, began on 160, and was stopped
with step 159 in its log. `verify` exited with 1, although no file was damaged. The first check had seen this and changed
only the message, which was too little: a script cannot tell such a peer from a corrupt one.

| Option | Verdict |
|---|---|
| Let the fault runner wait for downloads before it stops the peers | Hides the fault from the test, and not from users |
| Log the records after the chunks have arrived | Shortens the interval, but a kill can still fall into it. The records would need other donors than the snapshot |
| Trust the vote's committed step alone | A reference run has no vote, and a replaying peer's lags, so lost files would pass |
| Create the partial snapshot durably before logging the records | Chosen: no new format. `verify` accepts a log ahead of the state only beside such a file, and only if the state has reached the vote's step |

Only the chosen option was built; the others were rejected by reasoning. With it, a peer that skips a snapshot of its own
starts no download until it has removed that snapshot's partial file. This race was found by reading, and has no test.

The test is unchanged, and the directory that it left now verifies. One case still reports a mismatch until the peer is
current: it abandons the download for a replay, and then writes a snapshot of its own, which removes the partial file.

### The repeat after that change

A model that had written none of the code reviewed it, and stopped the third of three real peers with SIGTERM or SIGKILL up
to 150 ms after it began a download. At ce98cd4, `verify` still exited with 1 after 10 of 17 stops, with no file damaged.
44970d7 fixes that and three smaller defects. Each has a test in `test_snapshot_download.py` that fails without the fix.

| Finding | Found by | Fix |
|---|---|---|
| A peer that stops in the middle of a step keeps a part of that gradient. The download logs the step, and `verify` took the file for corrupt, also between the installation and the pruning | Real peers. The test's peer was a reference run, which leaves no such file | The gradient of a skipped step may be incomplete. A chunk with a wrong hash is still reported |
| During a download, a missing gradient passed although the peer had voted for it | Reading | The state must reach the accepted record's step, if that record was committed |
| A download that began between the listing of the files and the reading of the log gave a mismatch | Reading | The recheck also looks for the partial file |
| After an abandoned download, the peer's own snapshot could remove the partial file before its sync, which would end the peer | Reading | The sync tolerates a missing file |

| Trial at 44970d7 | Result |
|---|---|
| Those 17 directories; 29 new stops; 7 runs of `verify` during a download | All exit with 0 |
| Snapshots removed, truncated or inverted as a download begins: 6 stopped peers, 11 running | All exit with 1 |
| The peer restarted after each stop | It catches up, and its log equals the reference's in both series |
| The log, the snapshots or one gradient removed, truncated or inverted in 38 interrupted downloads: 438 cases | 402 are reported, with every inverted byte |

The other 36 are missing or truncated gradients of steps after the peer's last vote. They look like gradients that never
arrived, no commit depends on them, and the download replaces them. At ce98cd4, 19 passed, since it took every incomplete
gradient for corrupt. Before 2bb51f4 all were reported, but so was every intact download. By the code, a missing snapshot
passes too if the peer has voted for nothing that the remaining files lack.

Left as they are, from reading: fetching an older snapshot after an abandoned download also removes the partial file, with
the same false mismatch until the peer is current. A power loss can leave a skipped gradient with a wrong hash, which is reported.
`export` still refuses a peer whose log is ahead of its state.

The rewritten test of a damaged chunk keeps every assertion of the old one, and now logs the earlier records through the
download. ce98cd4 only moves definitions. The promises have no new gap in the audit, but none of its 16 runs of `verify` below
met a download, so only the trials above and the tests cover that.

| Workload, seed | Commit | Steps | Fault events | Paths reached | Largest worker, cap, MiB | Violations |
|---|---|---|---|---|---|---|
| `short`, 101 | ce98cd4 | 1,352 | 96 | | 65, 160 | None |
| `long`, 102 | ce98cd4 | 212 | 134 | 21 assistants, 102 compressed seeds, 65 rejected records | 130, 224 | None |
| `wide`, 103 | 44970d7 | 197 | 61 | 13 idle owners, 82 rejected records | 110, 256 | None |
| `evicting`, 104 | 44970d7 | 79 | 338 | 36 retries; 22 to 48% of a direct pool's weight bytes | 88, 165 | None |
| `short`, 105 | 44970d7 | 1,333 | 143 | | 67, 160 | None |
| `long`, 106 | 44970d7 | 238 | 136 | 20 assistants, 81 compressed seeds, 43 rejected records | 126, 224 | None |

Each had `--seconds 200` and eight cores.

## Mistakes in the driver

- The first overlap scenario disturbed four of five peers at once, so few steps committed under faults.
  `repeat_faults` disturbs two, which then have to catch up with a moving mesh.
- The check of a premature `healthy` made no observation in the first three runs, since it stopped polling
  too early. It made three in the fourth.
- On a loaded machine, start-up consumed all of a short `--seconds`, and a run with a planted bug passed
  with no fault. The clock now starts at step 2, and a history without faults is a violation.

## Review of three changes to the project's own checks

| Change | Verdict |
|---|---|
| The history checker accepts "cannot connect to peer" from a worker during a kill | The old check was wrong: a worker can dial a dying peer. But the new one excused the error during the kill of any peer. It now requires that the worker's own peer was killed |
| `full_disk` limits files to 4 KiB instead of 0 | Slightly weaker: vote writes and a short log's appends now succeed. The gradient append comes first in each step and still fails, and the test's assertions are unchanged. The reason is an artefact of the fault, not of a full disk. This check keeps limits of 0 and 20 bytes, and the simulator limits the disk's capacity |
| The simulator applies the old members' disk tolerance until a change is adopted, which excludes seed 777 | A true limit, judged from the description and the code; the seed was not replayed. Two of three members decided the step and both lost their disks, so no copy was left. Three members tolerate one. The mesh stalled without diverging, and the guarantees state the limit |

## After the rebuilt pool

A second model, which had written none of the pool, ran this driver again, and a throwaway one for
what it lacks: three peers, pilots on named hosts, an aggregator, workers without inbound ports, hosts
that miscompute, amendments of the batch and the mixture, and directories that 5307996 had begun. Kills,
pauses and amendments changed no checksum. The defects were where two faults meet, or where processes
now share something:

| Defect | Found by | Fix |
|---|---|---|
| A flipped bit in the peer's shared weights committed a wrong step, even with `audit_fraction = 1`, since attempt and audit map one copy. Remote workers requested that chunk for ever | Reading; then one write to a running peer's segment | The peer hashes the copy again before it uses a total, and reports itself faulty |
| With the third host lost, a faulty host repeated its own result and outvoted the healthy one | Random simulated pools with a faulty host and a paused or killed worker | Only results of different hosts confirm each other |
| Of two hosts, the one with the larger norm was blamed, so one that computed zeros won | Reading | Only an outlier is blamed |
| An audit that reached a true range error before its attempt lost its host | Reading | No verdict until the attempt has finished |
| `RLIMIT_FSIZE` also limits `memfd` files, and ended a peer | `fill_disk` just after a restart | Private memory under such a limit |
| `verify` rejected a gradient that a power loss had torn and a download then skipped | The simulator | A starting peer drops the torn tail |

The weight check hashes the weights twice for each assignment, at a measured 3.8 GB/s, and only if
workers on the peer's host took part. Its effect on goodput was not measured. Hashing the whole stage for
every total would also cover its matrices' effect on each other, at a multiple of that cost; it was not built.

Two violations remain, and their limits were not changed:

- `check_evicted_relaying` measures 95 to 112% of direct fan-out, and demands under 60%. At its cap of
  165 MiB the plan now has no memory for a relayed stripe; that begins near 175 MiB.
- A peer whose four snapshots were all corrupted held 104 gradients for a while, against a bound of 99.

## The tests that changed between b4e17e2 and bd0328b

A model that had written none of these changes read the changed fault tests and simulator checkers. No test file was deleted.

| Changed test | Verdict |
|---|---|
| An attempt behind a slow link, without job stalls | Weaker. With the stalls it now passes on eight seeds, so they are back |
| A host cannot outvote another: the third host returns just before a mismatch | Weaker: the original timing was gone, and fails on one of two cases, since a restart forgets the mismatch. It is back as a second case, which allows three more steps for the exclusion. Every sum must be right in both |
| Equal labs get 128 shards within 10% instead of exactly | Follows from planning by measured rates, but repeated shards passed too. The total is asserted again |
| The lab model's `transfer_s` is 0 instead of 4.5 | Partly justified, since the model now has a latency of its own. With 4.5, the two tests of noise repeat 132 shards; the other 22 pass |
| A reducer, an aggregator or a relay fails among real processes | Stricter: a gate holds the step in its middle, and each signal's effect is asserted. Looser in one respect: a silent process may lose its role in a later step |
| A killed attempt resumes: one process instead of all | Equal: that pool has one worker |
| A host is killed whole | The old case is unchanged, and one with threads is new. `SimulatedPool` otherwise defaults to one thread |
| Equal links raise no alarm, without job stalls | Not a test of b4e17e2. A stalled job does stop a flow, so an alarm would be right |
| The simulator's check of amendments | Stricter: an approval counts once, a withdrawal lasts, and a restored disk brings its old approvals |
| The first step's plan; link balance | They follow the new planner, with the same limits on traffic |
| Pinned checksums, mixtures, stored formats, revocations, Hub reads | Every assertion is kept. The checksums of numerics version 2 are unchanged |

Two new tests of approvals depended on which seeds reach a rare state, and any change of the simulator's timing moves those.
One had no revocation in its five seeds; it now continues until every fault has occurred. The other searched for minutes for an
approval that counts twice; it now builds that state directly, with and without the planted bug.

Three-peer runs begun at 5307996 and at b4e17e2 (that one with a mixture and two amendments) were killed after 25 and 26
of 120 steps, and resumed with one peer's `data/` deleted. All logs equal those commits' own reference runs.

## Threads, divided shards and late verification

A model that had written none of that code checked P1 to P5, the table of faulty workers, and the limit on a pilot's cores.
Ten shared cores of a loaded machine ran the workloads, with both fixes below. No checksum differed from the reference.

| Workload | Steps | Faults | Peak and cap, MiB | Violations |
|---|---|---|---|---|
| `short` | 600 | 90 | 57 of 160 | 0 |
| `wide` | 92 | 24 | 112 of 256 | 0 |
| `evicting` | 57 | 277 | 73 of 165 | 0 |
| `long` without `kill_delta_relays` | 79 | 66 | 91 of 224 | 0 |
| `threads` (new), two seeds | 34, 39 | 54, 50 | 258 of 512 | 0 |

In `threads`, the miscomputing pilot was excluded six times, and no other. One worker used up to 1.6 cores. The busiest second of
a 2-core pilot had 1.6 cores under a cgroup and 1.9 under an rlimit; the 4-core pilot's had 3.0. The load weakens that check.

`kill_delta_relays` missed its path, two replaced reducers in 60 s, in two of three runs, while steps committed. Groups now form
later, so a random kill probably seldom hits a reducer. Its limit was not changed. A first round of runs is void: the source
tree changed under it, so restarted peers had another wire format.

Reading found two ways to a wrong sum. Both have a test that fails without the fix.

- **A gradient boundary was saved unverified**, since a retry loads it only after the sums above it. That is false for a part of a
  divided shard. A flipped weight bit and the worker's death gave a wrong sum in the simulator. A boundary now waits for the hashes
  if its holder is on another host. A lone worker would compute nearly all of them anyway; the cost elsewhere was not timed.
  A boundary that stays on its host is not covered, since every worker would hash all weights. The guarantees list that.
- **Three layers of a block read their weights after emitting their chunks**, and so after the hash. Overwriting a chunk at its
  emission changed the sums for half of the chunks, at b4e17e2 too. The input's gradient now comes first, with the same bits.

e85bc97, 10ddc3c and the reducer's handling of divided tasks showed no other risk.

| Changed test | Verdict |
|---|---|
| 816d53a: the slow link; equal labs | As strict as before, except that shares vary by 10% |
| 816d53a: a host cannot outvote another | Every sum is still checked. The exclusion within three steps is no guarantee, since two healthy hosts can do all work: it failed once before an unrelated change of the scheduler, and passes on ten seeds since |
| ec993d0 | As strict: the five seeds remain, and the planted bug has a control |
| A host is killed whole, with threads | Too loose: 2.2 of its own steps. Now 1.5; it measures 1.25 |
| `SimulatedPool`'s one thread | Keeps the old conditions. With 8 threads, 251 of 253 tests passed: one had no attempt left for its fault, and one failed with one thread too |
| The lab model's `transfer_s` of 0 | Weaker, and it hides a regression. With 4.5 s and five seeds, a healthy lab's shards are repeated in 6 of 80 steps; at b4e17e2 in none. That costs time only, and is not fixed |
| A step in which a shard is computed is not planned again | Deleted, and no longer true: a pool that grows from 8 to 100 cores now gets a new plan |
| The allocation's tests | They follow the new estimate. The slow pool gets 4 shards, although 8 would save one round of 11 |
| The mesh leaves a slow disk behind | Equal: only the loss guard is off |

`kill_delta_relays` now also waits for a new group, and then kills the pilot's workers one by one until a reducer has been replaced.
Its limit and its random kills are unchanged. It reached its path in three of three runs, after 13 to 20 s. `check_evicted_relaying`
measured 5% in one run.

## Flipped bits and disputed amendments, together

A model that had written none of the product added the `faulty` workload. Earlier ones had no flipped bit between processes and no
amendment that labs disagree on, and `threads` audits every attempt, which would hide a missing checksum. Unlike the driver and the
checker, `hooks.py` imports `burstmesh`: a sum or boundary cannot be found from outside its process. Shared weights are flipped
from outside.

| Promise | Check |
|---|---|
| A changed sum, boundary or shared weight cannot commit | Flips in workers, aggregators, checkpoint holders and a peer's pool, with sampled audits only. Every checksum must be the reference's |
| Nor can a peer's changed state or gradient | The same, at any moment of a step |
| Only a faulty machine is excluded | Every verdict in any log must name a machine with a flip since its last start |
| Threads and precisions change no bit | A hook counts changes within attempts, and the reference follows the amendments |
| A list needs a majority | Two labs approve each of two lists. Nothing commits until the fifth decides, while a loser is cut off |
| A withdrawal lasts | The lab restores its older approval and data while a third approves. A withdrawal also races the third approval |
| An approval is used once | A list commits and is revoked. Two restored approvals and a new one must not bring it back |

The reference run uses the list that the driver expects, and not the log's. Two planted bugs were noticed: without the digest of
boundaries, all five peers committed a wrong step 60; with approvals that outlive their base, the revoked list came back.

At 4b93719, on ten shared cores of a loaded machine:

| Workload, seed | Steps | Fault events | Paths reached | Peak and cap, MiB | Violations |
|---|---|---|---|---|---|
| `faulty`, 11 | 620 | 156 | 31 flips, 10 excluded hosts, 4 faulty peers, 1,212 changes of threads, 12 of the precision | 141 of 384 | 0 |
| `long`, 12 | 99 | 84 | 10 resumed attempts, 4 replaced reducers, 21 rejected records | 95 of 224 | 0 |
| `threads`, 13 | 39 | 32 | The miscomputing pilot is excluded again after a restart | 251 of 512 | 0 |
| `short`, 14 | 575 | 26 | | 59 of 160 | 0 |
| `evicting`, 15 | 54 | 161 | 4% of a direct pool's weight bytes | 72 of 165 | 0 |
| `wide`, 16 | 84 | 23 | 4 idle owners, 20 rejected records | 107 of 256 | 0 |

Three-peer runs begun at 5307996 and at b4e17e2 (a Llama with a mixture and two amendments) were killed after 26 and 23 of 70 steps.
They resumed under `standard` faults with one `data/` deleted, and equal those commits' own reference runs. After the last change of
the kernels, 16 random shapes of both families and precisions, half of them on AVX2, gave the checksums of 2ac79e4.

Earlier commits of that day showed no wrong checksum either, but five runs missed a path:

| Miss | Cause | Response |
|---|---|---|
| No flip at all | The launcher does not pass the hook's variable to workers | The hook uses its own directory |
| No flip of a stored boundary | Probably the pool avoided the host whose workers were being killed | The other large host is stopped meanwhile |
| No worker above 1.15 cores, in `faulty` and in `threads` | Load averages of 45 to 170 | `faulty` counts changes of threads instead. `threads` is unchanged |
| Too few resumed attempts in `long` | With a load average of 84, the planner gave that pool a shard in 1 of 71 steps | Unchanged; the run above reached the path |

Reading the day's changes found no way to a wrong byte or a stall: size limits and early release in the reducer, boundaries that
their holder verifies, whole TLS records, serial packing and the second operand cache. Not checked: power loss, clock jumps, the
torch engine, cut links between workers, two faulty hosts in one pool, and a model large enough to need splitting for its cap.

### Tests that depended on timing

Repeating a test rarely finds its race. Random pauses of 5 s at the starts of processes did not either: eleven tests of approvals
passed 51 of them. Delaying one chosen peer by 8 s at every start did, at once. The tests with several real peers then ran with
each of the first three delayed. Those of pools, pilots, quotas and `prepare --part` ran on two cores while a random process was
paused for 5 s every few seconds.

| Test | Assumption | Replacement |
|---|---|---|
| A revoked amendment; a withdrawal (two cases); approval by digest; a fork without a departed lab | Every approver is reachable at the next step, although a majority without it can commit that step | Only the approvers run for that step. The first test still fails with the planted bug above |
| Labs upgrade together | No peer starts after the others have upgraded | The new program is not executable until all hold the three approvals |
| Each lab's work survives a restart | The second lab's worker connects within eight steps | Each lab has steps that only it can compute |
| Threads under a cap | The pool never replaces a paused worker | Every worker's report must match; errors and memory kills still fail |
| Changes of the precision (two tests), by reading | An approval is read within 2 s; 40 steps contain a kill | Both wait for that condition |
| A pilot waits for its peer, by reading | Its poll of 2 s is never 4 s late | It polls every 0.1 s |

Two assumptions remain. The test of renewals needs a new pilot within about 17 s, and failed once under several pauses in a row.
The tests of an rlimit's CPU quota need a supervisor that is not paused while its worker runs.

| Test that others changed | Verdict |
|---|---|
| `prepare --part` with kills has distinct texts | As strict: the assertions are the same, and a second test keeps equal chunks, though without kills |
| A host cannot outvote another | Stricter: the exclusion comes within the step again, on four seeds |
| `kill_delta_relays` | Stricter: the same limit, and more kills |
| A host is killed whole, with threads | Slightly looser: as many attempts as have moved may resume, instead of none. The bound on time is unchanged |
| One copy of shared weights | The same assertions, with the detection of slow aggregators off |
| A retry's estimate; the first step waits for growing pools | They follow intended changes. A new test keeps the wait of 2 s for complete meshes |
| The lab model's `transfer_s` | Stricter: 4.5 s again |
