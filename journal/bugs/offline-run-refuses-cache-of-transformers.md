# A new offline run refused a base that `from_pretrained` had cached

- **Found by** an independent tester (a model). It is a regression of an unreleased fix.
- **Symptom.** Status 2 where commit 4aa466f6 trained. The advised `plan` cached nothing for a complete `[model]` table.
- **Cause.** [The check for an adapter](adapter-on-the-hub-is-ignored.md) needed the list of files, which transformers does not save. A
  complete table skips `pin_revision`.
- **Fix.** An offline cache is accepted if it has tokenizer.json, and generation_config.json or the record of its absence. `from_pretrained` requests
  that file after the weights. With peft it also caches an adapter, which is refused. Without peft it returns the weights alone, and the run starts from the same
  ones. `plan` always calls `pin_revision`.
- **Failed attempt.** Accepting every cache with tokenizer.json trained from a partial download without its adapter.
- **Still open.** Without peft, transformers never asks for adapter_config.json, so its caches of a repository with and without an adapter have the same files.
  With transformers 5.27.1 and huggingface_hub 2.10.0, both caches had the same names and bytes.
  No offline check can tell them apart, or tell them from a download of the same files by name. So the only fix is the refusal
  that caused this regression, and a repository without an adapter is the ordinary case. A warning names the risk.
- **Cost.** Any other partial cache needs `plan` once online, or its directory as `init_from`.
- **Tests.** `test_offline_run_starts_from_the_cache_of_transformers`, whose cache transformers now fills, `test_adapter_that_a_partial_cache_omits_is_refused`,
  `test_plan_caches_the_listing_for_a_complete_model_table`. `test_adapter_that_the_cache_of_transformers_omits_is_refused` is expected to fail.
