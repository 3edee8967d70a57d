# An export ignored the flags of the corpus's added tokens

- **Found by** an independent tester (a model).
- **Symptom:** `prepare` used a copy of the base's tokenizer with another `rstrip` or `single_word`. The export had the base's flags,
  so `apply_chat_template` dropped the line end after `<|im_end|>`, or split that token into text.
- **Cause:** the export compared the ids and the rules of the tokenizers, but no flags.
- **Fix:** if no corpus that can contain an added token had its flags, it gets those of the last such corpus, with a note.
- **Open:** the flags come from the corpus's tokenizer.json, so a deleted corpus does not count. The expected failure is
  `test_stored_run_is_exported_with_the_flags_of_its_corpus[True]`.
- **Cost:** none.
- **Test:** `test_added_tokens_get_the_flags_of_the_corpus`.
