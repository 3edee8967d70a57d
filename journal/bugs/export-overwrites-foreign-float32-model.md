# `export` overwrote a user's own model

- **Found by** an independent tester (a model).
- **Symptom.** With status 0, it replaced a model's weights and config, and deleted its tokenizer files.
- **Cause.** A `config.json` with `"torch_dtype": "float32"` and no `transformers_version` was taken for the export of an early release.
- **Fix.** That guess is deleted: only files that `burstmesh-export.json` lists are replaced.
- **Rejected.** Requiring those releases' exact keys. A user can have replaced the weights or added a tokenizer beside such a config.
- **Cost.** An export from before commit 123f9b9 must be removed by hand once.
- **Test.** `test_model_with_the_config_of_an_export_is_kept`. `test_export_replaces_all_files_of_an_earlier_one_and_no_others`
  expected the deletion of unlisted files; it now lists them.
