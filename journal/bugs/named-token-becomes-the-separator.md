# A token that only the config names became the separator

- **Found by** an independent tester (a model).
- **Symptom:** with `eos_token = "</s>"` and GPT-2's default `unk_token`, documents ended with an id that the model lacks.
- **Cause:** the fix that adds named tokens made `<|endoftext|>` a special token, and well-known names came first.
- **Fix:** only those of tokenizer.json precede the declared `eos_token`.
- **Cost:** none.
- **Test:** `test_token_that_only_the_config_names_is_no_separator`.
