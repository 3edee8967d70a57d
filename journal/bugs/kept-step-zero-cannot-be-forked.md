# The API listed step 0 as kept

- **Found by** an independent tester (a model).
- **Symptom:** `fork_directory` refused it.
- **Cause:** the last step always counted, also before the first commit.
- **Fix:** `api.list_kept_steps` omits 0.
- **Cost:** none.
- **Test:** `test_step_0_is_not_listed_as_kept`.
