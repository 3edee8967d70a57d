# A member ignored its own snapshot of its last committed step

- **Found by** an independent tester (a model).
- **Symptom:** two labs finished 32 steps. After a bit flip in its last log entry, one started after step 31, beside an intact `snapshot-32`.
  With both logs deleted, the mesh started after step 16, and waited.
- **Cause:** a regression of [the limit for leftover snapshots](leftover-snapshot-is-logged-as-committed.md), which was the vote's
  `committed_step`. The last vote is written before its step commits, so it said 31.
- **Fix:** the latest snapshot also counts if the vote has accepted its record, and the log has a corrupt tail or ends before `committed_step`.
  The accepted record alone is no proof: after a restore, a retrained step can be accepted beside its leftover snapshot, and not commit.
- **Limit:** a log that lacks exactly its last entry and shows no damage looks like that restored one. Its peer fetches the step. If every member's
  log lacks it, a leader inherits the same record from the votes. Nothing is lost: `test_logs_that_lack_exactly_their_last_entry_get_the_same_record_again`.
- **Cost:** from the diff, not timed: a start with a damaged log reads one snapshot's log entry, and hashes two records.
- **Test:** `test_snapshot_of_the_accepted_record_repairs_only_a_damaged_log`.
