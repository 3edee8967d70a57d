# An export had a source's chat template, but not the special tokens that it renamed

- **Found by** an independent tester (a model).
- **Symptom.** A run's later chats renamed reserved tokens. The export's template then gave the characters of `<|im_start|>`, with status 0.
- **Cause.** A renamed token drew only a note, and `provenance.json` had no token names for a deleted source.
- **Fix.** It records the tokens of each template. `export` refuses a tokenizer that has other names for their ids, and asks for `--tokenizer`.
- **Cost.** That option.
- **Test.** `test_template_needs_the_special_tokens_that_its_source_renamed`.
