# A restarted peer with a contradicting log stalled without an error

- **Found by** an independent tester (a model).
- **Symptom:** a peer had exited because its log contradicted the members'. Its next start reported "catching up: at step 21 of 30" for good.
- **Cause:** only an append compared records. The peer took the next record from its own log, and waited for a gradient that no member had.
- **Fix:** while its log is ahead of its state, a peer also fetches that record from a member that has committed the step, and compares the two.
  The first record of every other catch-up reply is compared with the log too, so a split is no longer taken for a faulty machine.
- **Cost:** one request for records every 1 to 10 s, while the log is ahead of the state and no snapshot is being fetched.
- **Test:** `test_member_that_starts_with_a_contradicting_complete_record_exits`.
