# After a restart, `/metrics` lacked `gradient_norm` and `learning_rate`

- **Found by** an independent tester (a model).
- **Symptom:** both were absent until the next commit, so for good in a finished run.
- **Cause:** they came from the process's own measurements, and the loss from the log's last record.
- **Fix:** all three come from that record.
- **Cost:** two fields in `status --json`.
- **Test:** `test_restart_keeps_the_gauges_of_the_last_step`.
