# `upgrade --withdraw` did not go back after a failed sync during the upgrade

- **Found by** an independent tester (a model).
- **Symptom:** the directory's fsync failed for a few seconds during an upgrade. A later withdrawal reported success, but the old version exited with "this peer has already upgraded".
- **Cause:** each attempt's rename had succeeded, so upgrades.toml listed the upgrade once for each. A withdrawal removed only the last.
- **Fix:** it removes entries until the version is no longer replaced, which also repairs stored files. The repetitions have no other effect.
- **Cost:** none.
- **Test:** `test_one_withdrawal_removes_an_upgrade_that_was_recorded_several_times`.
