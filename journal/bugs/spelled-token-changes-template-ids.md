# A chat that spelled a special token got other ids for the template's text

- **Found by** an independent tester (a model).
- **Symptom:** with a normalizer and special tokens that have `normalized`, as in Llama 2's first release, such a record got
  `<s>▁[INST]` for `<s>[INST]`, and a false target before `</s>`. A `Strip` normalizer lost whitespace instead.
- **Cause:** the tokenizer for those records matched every special token before the normalizer, so the text between two of them
  was normalized separately.
- **Fix:** the template's own occurrences of such a token are replaced with an alias of equal length, which has the token's flags and
  which no message can spell. Its id is then replaced with the token's.
- **Open:** a normalizer that removes noncharacters or private use characters, such as BERT's with `clean_text`, would destroy the
  alias, so it keeps the former rule. The test's case `clean_text` is expected to fail.
- **Cost:** such records get other ids than earlier releases gave them, and are refused if the tokenizer does not match the
  template's token, as other records are. An existing corpus must be prepared again to benefit.
  `prepare` also refuses to add inputs to a corpus of commit 4aa466f6 with such a record, which it accepted before; they need
  another `--output`.
- **Test:** `test_spelled_normalized_token_changes_no_other_id`.
