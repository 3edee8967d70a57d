# A permanent step was lost if its snapshot was interrupted and the interval then changed

- **Found by** independent testers (models).
- **Symptom:** `export --step 3`: "does not keep step 3".
- **Cause:** `keep-K` was written at the end of the snapshot.
- **Fix:** it is durable before the step is logged, and a marked step is permanent whatever the interval is.
- **Cost:** one more fsync for each permanent step.
- **Test:** `test_permanent_step_is_marked_before_it_is_logged`.
