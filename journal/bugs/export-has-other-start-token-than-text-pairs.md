# An export had another start token than its prompts in training

- **Found by** a model, by reading. The test reproduced it.
- **Symptom.** A Llama base's `add_bos_token` contradicted its `tokenizer.json`. After training on `prompt` and `completion` strings, the export
  omitted the `<s>` that every prompt had, or added one that none had.
- **Cause.** `prepare` follows `tokenizer.json`, and `export` followed the key.
- **Fix.** If a trained source states text pairs, `export` sets the key to what `tokenizer.json` does. Format 4 states none.
- **Cost.** Under transformers 4 such an export has the start token of its training, and not that of its base.
- **Test.** `test_start_token_is_that_of_trained_text_pairs`.
