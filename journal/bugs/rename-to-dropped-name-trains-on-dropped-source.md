# A rename to an earlier name trained on the dropped source

- **Found by** an independent tester (a model).
- **Symptom:** with `{name = "code", continues = "code-v2"}`, the steps read the files that "code" had before.
  `reference` agreed.
- **Cause:** the name was looked up first, and `continues` was overwritten.
- **Fix:** a `continues` that contradicts the name is refused. I first designed a rebinding of the name, but a later
  `continues = "code"` would then have two meanings.
- **Cost:** a run.toml that holds such a rename no longer loads until `continues` is removed.
- **Test:** `test_rename_to_the_name_of_other_files_is_refused`.
