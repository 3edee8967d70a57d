# A lone member's record is lost from every file (open)

- **Found by** independent testers (models), before the second log existed. It now takes damage to the same record in both logs, or in the archive.
- **Symptom:** if a step after the latest snapshot needs the record, and the next record is lost too or the lost one held a value that no
  computation yields, the peer exits and names `fork`. An older record stays lost, and `log` and `verify` report it for good.
- **Cause:** a recomputed record counts only against a stored hash, and only steps after the state are recomputed.
- **Not built:** adjacent records could be recomputed without committing them until a later hash matches, and an old one from an earlier
  checkpoint beside the running state. Both need a second state in memory. No fix is possible for a lost list of amendments or members.
- **Tests:** `test_lone_member_resumes_after_adjacent_records_are_lost_from_every_file` and
  `test_lone_member_recomputes_an_old_record_that_is_lost_from_every_file`, both expected to fail.
