# The tally of an upgrade omitted labs with another build

- **Found by** an independent tester (a model).
- **Symptom:** `amend --pending` showed 1 of 3, and the peer upgraded.
- **Cause:** it compared every lab's old version with its own, which the peer does not.
- **Fix:** every open approval of another version than the running one counts.
- **Cost:** none.
- **Test:** `test_tally_counts_labs_that_run_another_build`.
