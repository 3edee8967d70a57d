# `reference` took a user's data/ for a stored run

- **Found by** an independent tester (a model).
- **Symptom:** with `--dir .` it skipped the checks of a new run, trained on a held-out file, and wrote its log beside
  the tokens.
- **Cause:** the existence of data/ stood for a run.
- **Fix:** only a stored identity does, and a data/ with other files is refused.
- **Cost:** none.
- **Test:** `test_reference_leaves_a_data_directory_of_the_user_alone`.
