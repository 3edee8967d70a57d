# `amend` named a past step in a fork that had not fetched its step

- **Found by** an independent tester (a model).
- **Symptom:** in a fork from step 5 whose log ended at step 1, `amend` said that its list "lapses if step 3 commits first".
- **Cause:** the message used the end of the log, and not the fork's step.
- **Fix:** it uses the later one, and says that amendments up to that step must be the parent's. It cannot refuse them,
  since that log does not show which ones the parent had. The peer counts no approval that differs there.
- **Cost:** none.
- **Test:** `test_fork_whose_log_ends_before_its_step_names_no_past_step`.
