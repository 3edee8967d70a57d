# `amend` said that a revoked extension commits with the next step

- **Found by** an independent tester (a model), beside another bug.
- **Symptom:** at the run's original end, the approved list allows no next step, so nothing could commit.
- **Cause:** one sentence for every list.
- **Fix:** it says that the run then ends.
- **Cost:** none.
- **Test:** `test_revoked_extension_is_not_said_to_commit`.
