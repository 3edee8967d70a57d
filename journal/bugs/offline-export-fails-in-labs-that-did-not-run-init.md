# Only the lab that ran `init` could export offline

- **Found by** an independent tester (a model).
- **Symptom.** With `HF_HUB_OFFLINE=1`, `export` exited with status 2 in every other lab.
- **Cause.** The base's tokenizer files were cached when the name was pinned, and a peer's `run.toml` is pinned already.
- **Fix.** Each directory's first start caches them.
- **Cost.** A few requests at that start. Their failure does not stop it.
- **Test.** `test_lab_with_a_complete_run_config_can_export_offline`.
