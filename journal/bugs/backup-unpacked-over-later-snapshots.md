# Backups that were unpacked over every directory stalled the mesh

- **Found by** an independent tester (a model).
- **Symptom:** all peers waited for a member's copy of the first record after the backup.
- **Cause:** each start logged the later snapshots that had remained, which made the steps before them lost records.
- **Fix:** a member of several logs no snapshot beyond its log unless its vote shows that the log has lost steps. It
  continues as from a clean restore. A refusal was rejected, since one restored lab, or a live backup, worked before. A lone
  member still keeps its latest snapshot, and `verify` reports the missing records.
- **Cost:** the steps after the backup are fetched or trained again.
- **Test:** `test_later_snapshot_is_logged_only_if_the_log_has_lost_steps`.
- **Incomplete at first.** An independent tester (a model) used live backups, whose vote is ahead of their log. A snapshot beyond the vote now shows the restore.
- **Incomplete again,** if the latest snapshot lay between a live backup's log and its vote. A gradient of a logged step now shows the restore
  too, since pruning behind the later snapshots had removed those. Never logging a later snapshot was tried: a member that had lost the end of
  its log then gave up its checkpoints, which `test_record_of_a_checkpoint_is_logged_before_the_peer_resumes_from_it` refused. A member that
  loses the end of its log before pruning now fetches those steps again.
