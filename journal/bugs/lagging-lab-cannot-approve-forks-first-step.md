# A lab whose log ends before a fork's step could not approve its first step

- **Found by** an independent tester (a model).
- **Symptom:** the fork of a run without amendments never started if its majority needed that lab. `amend` had nothing to
  approve, and `amend --approve none` reported success without saving anything.
- **Cause:** `fork --fetch` saved no approval without the step's record, and an empty list was never saved.
- **Fix:** such a lab approves the last list of its own log, as every other lab does. In a fork, `amend` saves an empty list.
- **Cost:** none. A list that lacks an amendment in effect is void, and one that lacks a later one needs a majority.
- **Later change:** such a lab now [approves no list by itself](fetching-fork-revokes-committed-amendment.md), unless it has voted for the step.
- **Test:** `test_lab_whose_log_ends_before_the_step_counts_for_the_first_step`.
