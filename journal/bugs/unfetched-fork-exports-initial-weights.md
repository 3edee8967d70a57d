# A fork that had not fetched its step exported the initial weights

- **Found by** an independent tester (a model).
- **Symptom:** `export` of a `fork --fetch` directory with 50 logged steps wrote step 0, with exit status 0.
- **Cause:** during a catch-up the default is the last step that the files reconstruct, and state 0 needs no file.
- **Fix:** without `--step`, `export` refuses a state from before a fork's step, and state 0 of a run that has logged steps.
  `verify`, `fork` and `list_kept_steps` already reported such a directory correctly.
- **Cost:** none.
- **Test:** `test_fork_that_has_not_fetched_its_step_exports_no_initial_weights`.
