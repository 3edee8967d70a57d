# An export dropped generation settings of its base

- **Found by** an independent tester (a model), from the code.
- **Symptom.** `stop_strings`, `typical_p` and `max_new_tokens` were lost, and with `--no-tokenizer` all sampling settings.
- **Cause.** A list of six keys was copied, and only beside a tokenizer.
- **Fix.** A fine-tuned model keeps all of its base's `generation_config.json`, with `max_length` cut to the position limit.
  The `provenance.json` of an earlier release has only the six keys; the others then come from the tokenizer's source, by default the base.
- **Cost.** None.
- **Test.** `test_generation_settings_of_the_base_are_kept`.
