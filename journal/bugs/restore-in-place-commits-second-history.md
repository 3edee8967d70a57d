# A backup that rsync restored in place committed a second history

- **Found by** an independent tester (a model).
- **Symptom:** a directory on shared storage voted on a second machine with `--trust-disk`. After `rsync -a --delete` from
  a backup, it started on the first machine without recovery, and committed other steps.
- **Cause:** the first machine's vote digest was void only if `data/data-id` had another ctime. That file never changed,
  so rsync skipped it.
- **Fix:** a start with `--trust-disk` durably renews that ctime. Any other start on a second machine recovers, which
  supersedes the backup.
- **Rejected:** renewing it at every start, since a kill before the new value is saved would cost a recovery.
- **Cost:** one fsync, whose failure ends that start. A [volume's snapshot](volume-rollback-commits-second-history.md) restores the ctime too.
- **Test:** `test_trusted_start_on_another_machine_voids_the_digest_of_this_one`.
