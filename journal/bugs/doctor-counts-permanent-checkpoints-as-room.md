# `doctor` counted stored permanent checkpoints as free space

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom:** after the operator had raised `storage.keep_interval_steps` in mid-run, as advised, `doctor` said `ok` for a disk that was full at step 104 of 120.
- **Cause:** it counted all of `data/` as room, but only the new interval's multiples as needed. Those of the earlier interval stay. `plan PEER_DIR` had the same sum.
- **Fix:** both count the stored permanent steps, and the multiples after the latest stored step. So a fork is no longer charged for multiples before its start.
- **Cost:** five listings of `data/`.
- **Tests:** `test_permanent_steps_are_the_stored_ones_and_the_later_multiples`, `test_disk_use_is_that_of_a_trained_peer`.
