# A backup without hosts.json readmitted every host

- **Found by** an independent tester (a model), as a limit of [an earlier fix](restored-host-evidence-readmits-excluded-host.md).
- **Symptom:** excluded hosts computed again, with no message, after a restore of a backup from before the file was first saved, or from commit ce3ffbc.
- **Cause:** a missing file counted as the operator's readmission of all hosts, so the start deleted the copy in `/dev/shm`.
- **Fix:** a missing file gets the copy's evidence, like an old one, at a start, in `fork` and in `readmit`.
- **Cost:** deleting the file readmits hosts only if the copy is gone too. `readmit` always does.
- **Test:** `test_a_backup_without_the_file_readmits_no_host`, `test_exclusion_outlasts_a_restore_until_the_operator_ends_it`.
