# `verify --recompute` needed the dropped first files

- **Found by** an independent tester (a model).
- **Symptom:** it exited with "no file matches" in each lab whose `run.toml` lacked the amendment.
- **Cause:** it opened the corpus with the amendments of `identity`, not those of the log.
- **Fix:** it uses `open_stored_corpus`. `amend` and `local` open the corpus with a list that must contain the committed
  one, so they were right.
- **Cost:** none.
- **Test:** `test_recomputation_needs_no_files_that_the_log_has_dropped`.
