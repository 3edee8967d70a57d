# With Llama's tokenizer class, an export replaced the start token of text pairs

- **Found by** an independent tester (a model).
- **Symptom:** the base's `bos_token` was not the token that its post-processor adds. The corpus had `[256, ...]` for a prompt and the
  export gave `[257, ...]`, without a note.
- **Cause:** the export set `add_bos_token` for text pairs with a prefix, and `_apply_template_settings` then wrote `bos_token` over it.
- **Fix:** after text pairs, that setting is not applied to the post-processor.
- **Cost:** none.
- **Test:** `test_llama_class_keeps_the_start_token_of_text_pairs`.
