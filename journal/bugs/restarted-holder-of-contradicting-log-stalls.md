# After a restart, the holder of a contradicting log stays up (open)

- **Found by** an independent tester (a model).
- **Symptom:** a peer exited for [a split history](restored-majority-overrules-logged-step.md). Its next start had its own step 21,
  and reported "catching up: at step 21 of 30" for 80 s, without an error. Moving `data/` away let it catch up.
- **Cause,** by reading: only an append to the log detects the split. `request_records` takes a complete record from the peer's own log,
  and the peer then waits for a gradient that no member has.
- **Not attempted,** for lack of time: also fetch that step's record from the members, and compare the two.
- **Test:** `test_member_that_starts_with_a_contradicting_complete_record_exits` is expected to fail.
