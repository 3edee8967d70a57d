# A peer in a crash loop stopped a healthy majority if its starts had to recover

- **Found by** an independent tester (a model). [An earlier fix](restore-forgets-unheard-retraction.md) introduced it.
- **Symptom.** A vote-only peer with a new `/dev/shm` at each start, or a wiped one, restarted every 4 s. The other two members committed no step in 60 s, instead of 8.
- **Cause.** Each such start raised the epochs of four steps, so every peer dropped its sums. A start after an accusation or a saved retraction did the same.
- **Fix.** All three starts now only announce a withdrawal, with the epoch that they would have started. Sums, finished chunks and heartbeats carry the withdrawals and the epoch's contributors.
  Any peer starts that epoch once it learns of a sum from before the withdrawal, and checks that before each proposal. So the withdrawal also covers a sum that a cut-off member delivers after the peer has stopped again.
  On a loaded machine, with steps of 8 to 12 s, the tester's script now commits 8 steps in 72 s, 6 in 60 s with the wiped disk, and 5 in 62 s in its control.
- **Cost.** Those messages grow by one name and number for each contributor and each withdrawal. A restart without earlier sums no longer ends streaming.
- **A lab that delivers sums** between its restarts still had them withdrawn each time, since the planner gave it shards of the same step again. Those sums must not commit: the lab may have retracted them.
  The leader now [keeps that lab out of the step](../../docs/internals/plans.md#when-a-plan-changes), for a limited time, if the other labs have enough cores. No message has changed.
  The table gives the steps that a model of three labs on links of 300 Mbit/s commits in 16 step times, before and after.

  | Cores, the restarting lab's last | Restart every 0.55 step times | 0.85 | 1.0 | 1.2 | 1.5 | 2.5 | One restart |
  |---|---|---|---|---|---|---|---|
  | 120, 120, 120 | 4, 4 | 8, 5 | 0, 6 | 2, 8 | 0, 12 | 3, 9 | 14, 14 |
  | The same, with the gradient delay | 12, 12 | 12, 12 | 7, 6 | 14, 14 | 2, 8 | 9, 9 | 11, 14 |
  | 4, 4, 120 | 2, 2 | 2, 2 | 2, 2 | 2, 2 | 2, 2 | 4, 4 | 14, 14 |

  Real processes did not stall before this change either, probably because a real restart lasts long enough for the leader to reassign the shards.
  A lab that was killed whenever it had sent 400 kB left 12 steps in 240 s, before and after, with 10 and 12 withdrawals.
  With a kill every 1.1 step times on links of 100 kB/s, one run each gave 21 steps in 280 s before, and 11 in 260 s after.
  The second run's leader had given up the link between the healthy labs before its second withdrawal. The cause of the difference was not isolated.
- **What remains.** Each step can lose one attempt, or several if the lab has most of the cores. If it is the only lab with workers, no step commits until one of its processes outlasts a step.
- **Tests.** `tests/mesh/test_withdrawals.py`, and `test_a_withdrawal_outlasts_its_process_and_covers_sums_that_arrive_later`.
- **Independent check.** A tester (a model) ran five load runs with 155 reboots and 41 restores, and about 350 usable simulator seeds on each commit. Nothing stalled, and late retractions were as frequent as before.
  - The new fields changed mesh protocol 6 in place. A peer of the unreleased commit 86621c8c links and ignores them, and a retracted sum then committed in 3 of 3 runs.
    Releases have other protocol versions, and are refused. The changelog tells such meshes to stop all peers for the upgrade.
  - In the simulator, with or without this fix, a new leader can propose a dropped proposal's chunks anew, although they were retracted. That has [its own entry](new-leader-proposes-retracted-chunks.md).
  - Two mutants of `_get_highest_epoch` survived, so that tester's `test_a_withdrawal_exceeds_the_pending_one_of_the_previous_process` is added. Three that drop one route of a withdrawal's propagation survived the two new test files too.
    Each route now has a test of its own, and those kill ten such mutants.
