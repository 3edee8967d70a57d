# After text pairs, an export had its base's start token

- **Found by** an independent tester (a model).
- **Symptom:** the tokenizers of the corpus and of the base differed only in the post-processor. The corpus had `[256, 39, 72]` for a
  prompt and the export gave `[39, 72]`, or the reverse.
- **Cause:** `export_tokenizer` took the prefix from the exported tokenizer, and not from the one that prepared the pairs.
- **Fix:** a source's format has the prefix of each corpus with text pairs. If none is the tokenizer's, the export gets the last one.
  An earlier release recorded no prefix in provenance.json, so `export` then reads it from the corpus.
- **Open:** if that corpus has also been deleted, the export has its base's start token. The expected failure is
  `test_earlier_run_is_exported_with_the_start_token_of_its_text_pairs[True]`.
- **Cost:** one optional field in provenance.json.
- **Test:** `test_start_token_is_that_of_the_text_pairs_tokenizer`.
