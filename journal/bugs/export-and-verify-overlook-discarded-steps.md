# `export` and `verify` overlooked a lone member's discarded steps

- **Found by** an independent tester (a model).
- **Symptom:** after a start had discarded steps 7 to 12, and before they were trained again, `export` wrote step 6 of the
  finished run, and `verify` said "6 steps, intact".
- **Cause:** both took the log's head for the last committed step.
- **Fix:** both compare it with the last reported step, and fail with the remedy. `export --step` still works.
  A start that drops a corrupt last record first saves the voted step as reported, which a second tester found missing.
- **Cost:** none.
- **Test:** `test_readers_report_steps_that_are_not_trained_again_yet`.
