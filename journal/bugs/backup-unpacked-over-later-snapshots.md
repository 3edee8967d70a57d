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
- **Open.** If the latest snapshot lies between a live backup's log and its vote, the mesh still stalls: `test_snapshot_between_a_live_backups_log_and_vote_loses_no_record`.
