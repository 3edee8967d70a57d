# A joining lab stopped a lone member that had lost a record

- **Found by** an independent tester (a model).
- **Symptom:** the record of a lone member's latest change of members was corrupt. When a lab joined, that member exited as
  "an old copy", and advised deleting the run's only `data/`.
- **Cause:** the joining peer's notice repeats the step from that member's own `members.toml`. It was compared only with
  the intact records.
- **Fix:** a notice of that step is ignored if its record is lost, or if `members.toml` has the record's hash.
- **Cost:** none.
- **Test:** `test_notice_of_a_lone_members_own_change_does_not_stop_it`.
