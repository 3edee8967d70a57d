# `prepare` ignored tokens that only tokenizer_config.json declares

- **Found by:** An independent tester (a model).
- **Symptom:** With `--keep-special-tokens`, `<|im_start|>` became 12 ordinary tokens in the corpus, and one
  untrained id in the export.
- **Cause:** Only tokenizer.json was read. transformers also adds each entry of `added_tokens_decoder`.
- **Fix:** `add_declared_tokens` adds those entries in the order of their ids, for a directory or a
  repository. An existing corpus keeps its tokenizer, and `prepare` names the tokens that it lacks.
- **Cost:** Offline, the cache must hold tokenizer_config.json, or show that there is none.
- **Test:** `test_tokenizer_sources.py`: `test_tokens_that_only_the_config_declares_are_added`.
