# A new offline run refused a base that `from_pretrained` had cached

- **Found by** an independent tester (a model). It is a regression of an unreleased fix.
- **Symptom.** Status 2 where commit 4aa466f6 trained. The advised `plan` cached nothing for a complete `[model]` table.
- **Cause.** [The check for an adapter](adapter-on-the-hub-is-ignored.md) needed the list of files, which transformers does not save. A
  complete table skips `pin_revision`.
- **Fix.** An offline cache that has tokenizer.json is accepted with a warning. `plan` always calls `pin_revision`.
- **Cost.** Such a cache cannot rule out an adapter beside complete weights, so the run then starts from the weights alone. No offline check
  can tell the two apart.
- **Tests.** `test_offline_run_starts_from_the_cache_of_transformers`, `test_plan_caches_the_listing_for_a_complete_model_table`.
