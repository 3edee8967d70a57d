# `prepare` ignored tokens that only tokenizer_config.json declares

- **Found by:** An independent tester (a model).
- **Symptom:** With `--keep-special-tokens`, `<|im_start|>` became 12 ordinary tokens in the corpus, and one
  untrained id in the export.
- **Cause:** Only tokenizer.json was read. transformers also adds each entry of `added_tokens_decoder`.
- **Fix:** `add_declared_tokens` adds those entries in the order of their ids, for a directory or a
  repository. An existing corpus keeps its tokenizer, and `prepare` names the tokens that it lacks.
- **Cost:** Offline, the cache must hold tokenizer_config.json, or show that there is none.
- **Test:** `test_tokenizer_sources.py`: `test_tokens_that_only_the_config_declares_are_added`.
- **Second find:** transformers also adds the tokens that the config names by role or in `additional_special_tokens`,
  and those of special_tokens_map.json. So does `add_declared_tokens` now, and offline the cache must also account for
  that file: `test_tokens_that_the_config_only_names_are_added`.
- **Third find:** A corpus was accepted although its tokenizer lacked ordinary words that the base had added, so text had
  17 ids in it and 8 from the export. Variants add such tokens too, so a new run is refused only if one occurs in the
  corpus: `test_corpus_must_have_the_added_words_of_the_base_that_it_spells`.
- **Failed attempt:** Only the first million tokens were decoded, so a rarer word passed. Now all are searched, and only the pairs of tokens at which a word may
  begin are decoded. That costs another read of the corpus, if its tokenizer lacks such words. With SmolLM2's tokenizer on Python source, a CPU second
  searched 39 million tokens for four tags and 86 million for one word, but decoded 2.5 million.
  `test_corpus_that_spells_an_added_word_after_its_sample_is_refused`, `test_word_search_finds_what_the_decoded_text_has`.
- **Regression:** A word of only whitespace or `#` matched every token, so another tester (a model) waited over 30 s for 10 million tokens. Only tokens that can be
  part of such a run are now decoded, and the same start took 1.6 s: `test_search_for_a_blank_word_decodes_no_ordinary_text`.
