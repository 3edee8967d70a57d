# Documents ended with an ordinary token

- **Found by:** An independent tester (a model).
- **Symptom:** With RoBERTa's vocabulary, the separator was the leftover entry `<|endoftext|>` and not
  `</s>`.
- **Cause:** The first well-known name with an id was taken, special or not.
- **Fix:** Special tokens precede others. An existing corpus keeps its recorded separator, also for added
  inputs, and `prepare` says so.
- **Cost:** The chunks of a job array are now keyed by the chosen separator (format 2).
- **Test:** `test_prepare_output.py`: `test_special_token_is_the_separator_unless_the_corpus_has_another`.
- **Second find:** A tokenizer whose end-of-text token has another name got its ordinary entry `</s>`. Now its declared
  `eos_token` precedes that, and without one, a tokenizer that has special tokens needs `--eos-token`:
  `test_ordinary_entry_with_a_well_known_name_is_no_separator`.
