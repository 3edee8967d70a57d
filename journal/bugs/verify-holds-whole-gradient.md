# `verify` was killed under a memory limit in which `export` worked

- **Found by** an independent tester (a model).
- **Symptom:** SIGKILL with a gradient of 322 MiB and a limit of 300 MiB.
- **Cause:** the check of the files kept each whole gradient, before the budget began.
- **Fix:** it keeps no chunk.
- **Cost:** none.
- **Test:** `test_verify_reads_whole_gradients_only_within_its_budget`.
