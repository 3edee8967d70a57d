# After text pairs, an export had its base's start token

- **Found by** an independent tester (a model).
- **Symptom:** the tokenizers of the corpus and of the base differed only in the post-processor. The corpus had `[256, 39, 72]` for a
  prompt and the export gave `[39, 72]`, or the reverse.
- **Cause:** `export_tokenizer` took the prefix from the exported tokenizer, and not from the one that prepared the pairs.
- **Fix:** a source's format has the prefix of each corpus with text pairs. If none is the tokenizer's, the export gets the last one.
- **Limit:** a source whose format an earlier release recorded in provenance.json has no prefix there, and is exported as before.
- **Cost:** one optional field in provenance.json.
- **Test:** `test_start_token_is_that_of_the_text_pairs_tokenizer`.
