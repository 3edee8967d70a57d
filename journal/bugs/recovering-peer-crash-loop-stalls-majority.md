# A peer in a crash loop stopped a healthy majority if its starts had to recover

- **Found by** an independent tester (a model). [An earlier fix](restore-forgets-unheard-retraction.md) introduced it. **Partly open.**
- **Symptom.** A vote-only peer with a new `/dev/shm` at each start, or a wiped one, restarted every 4 s. The other two members committed no step in 60 s, instead of 8.
- **Cause.** Each such start raised the epochs of four steps, so every peer dropped its sums. A start after an accusation or a saved retraction did the same.
- **Fix.** All three starts now only announce a withdrawal, with the epoch that they would have started. Sums, finished chunks and heartbeats carry the withdrawals and the epoch's contributors.
  Any peer starts that epoch once it learns of a sum from before the withdrawal, and checks that before each proposal. So the withdrawal also covers a sum that a cut-off member delivers after the peer has stopped again.
  On a loaded machine, with steps of 8 to 12 s, the tester's script now commits 8 steps in 72 s, 6 in 60 s with the wiped disk, and 5 in 62 s in its control.
- **Cost.** Those messages grow by one name and number for each contributor and each withdrawal. A restart without earlier sums no longer ends streaming.
- **Still open.** A lab that must recover at each start, and whose every process lives long enough to deliver sums, has them withdrawn each time. The planner gives it shards of the same step again.
  In a model of three labs on links of 300 Mbit/s, no step committed in 16 step times with a restart every 1.0 or 1.2 step times. With 0.3, 0.55, 0.85, 1.5 and 2.5, it was 10, 5, 7, 3 and 4 steps; before the fix, 0, 0, 0, 0 and 4.
  Starts that need not recover commit 6 steps in 12 step times at 1.0.
  Those sums must not commit, since the lab may have retracted them.
- **Undone attempt.** In commit f7a40b58, the leader kept that lab out of the step for a limited time, if the other labs had enough cores.
  In the same model, restarts every 0.55, 0.85, 1.0, 1.2, 1.5 and 2.5 step times then left 4, 5, 6, 8, 12 and 9 steps, instead of 4, 8, 0, 2, 0 and 3.
  But real processes did not stall without it, probably because a real restart lasts long enough for the leader to reassign the shards: a lab that was killed whenever it had sent 400 kB left 12 steps in 240 s either way.
  With a kill every 1.1 step times on links of 100 kB/s, it gave 11 steps in 260 s instead of 21 in 280 s. That is one run each on a loaded machine, and the cause was not isolated.
- **Tests.** `tests/mesh/test_withdrawals.py`, with a strict xfail for the open case, and `test_a_withdrawal_outlasts_its_process_and_covers_sums_that_arrive_later`.
- **Independent check.** A tester (a model) ran five load runs with 155 reboots and 41 restores, and about 350 usable simulator seeds on each commit. Nothing stalled, and late retractions were as frequent as before.
  - The new fields changed mesh protocol 6 in place. A peer of the unreleased commit 86621c8c links and ignores them, and a retracted sum then committed in 3 of 3 runs.
    Releases have other protocol versions, and are refused. The changelog tells such meshes to stop all peers for the upgrade.
  - In the simulator, with or without this fix, a new leader can propose a dropped proposal's chunks anew, although they were retracted. That has [its own entry](new-leader-proposes-retracted-chunks.md).
  - Two mutants of `_get_highest_epoch` survived, so that tester's `test_a_withdrawal_exceeds_the_pending_one_of_the_previous_process` is added. Three that drop one route of a withdrawal's propagation survived the two new test files too.
    Each route now has a test of its own, and those kill ten such mutants.
