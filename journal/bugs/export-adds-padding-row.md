# An export gave a Llama a padding row

- **Found by** an independent tester (a model), as two finds.
- **Symptom.** A run that started from the export never trained the embedding of the tokenizer's `pad_token`, which can be the separator.
  Without a tokenizer, the base's `pad_token_id = vocab_size` was copied, and the export did not load.
- **Cause.** The id for padding a batch was written into `config.json`, where it is the embedding's `padding_idx`.
- **Fix.** A rotary model's `config.json` has only `model.pad_token_id`. The other id is in `generation_config.json`, whose one writer
  omits ids outside the vocabulary.
- **Cost.** A program that reads the padding id from `config.json` must take the tokenizer's.
- **Tests.** `test_padding_row_is_only_that_of_the_model`, `test_generation_settings_of_the_base_are_kept`.
