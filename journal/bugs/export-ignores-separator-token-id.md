# `export` guessed a stop token although the run stated it

- **Found by** an independent tester (a model).
- **Symptom.** With `data.separator_token_id` for `<|eod|>`, the export stopped only at the padding token `<|endoftext|>`.
- **Cause.** The export never read that key.
- **Fix.** It is a stop token, and replaces the guess by name and frequency, also if the corpus is gone.
- **Cost.** None.
- **Test.** `test_configured_separator_is_the_stop_token`.
