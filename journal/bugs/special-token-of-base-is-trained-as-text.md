# A new run accepts chats that spell a special token of its base as text (open)

- **Found by** an independent tester (a model).
- **Symptom:** the corpus's tokenizer lacks the base's special `<|user|>`, as with `--tokenizer base/tokenizer.json` if only
  tokenizer_config.json declares it. Every role marker is trained as text, the export gives it one id, and nothing warns.
- **Cause:** `_check_added_words` searches only for added tokens that are not special.
- **Possible fix:** search for the special ones too if the corpus has `has_special_tokens`. That passes the test. It also refuses a
  corpus in which only a message spells such a token, and searches every chat corpus that lacks any of them.
- **Test:** `test_chats_that_spell_a_special_token_of_the_base_are_refused` (expected to fail).
