# A restored lab made a fork refuse a current member's key

- **Found by** an independent tester (a model).
- **Symptom:** after one restored lab's `fork --fetch`, all labs refused a key that the parent still had.
- **Cause:** its log ended before the fork's step, and its `members.toml` was from after it. It took a key that had been
  replaced before the step for a later departure, and the others adopted that name.
- **Fix:** such a lab names no departed member, and learns them from the others at the first start.
- **Cost:** if no lab's log shows a departure, the first start waits for that member.
- **Test:** `test_log_that_ends_before_the_step_shows_no_departure`.
