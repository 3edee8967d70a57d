# A new run accepted tokenizers that give other ids

- **Found by:** An independent tester (a model).
- **Symptom:** A corpus passed with a base that has only vocab.json and merges.txt of another vocabulary,
  and with a tokenizer that differs only by NFKC.
- **Cause:** Every failure to load a tokenizer was suppressed, and rules were compared on one English
  sentence.
- **Fix:** The vocabulary in vocab.json or a SentencePiece model is compared, and a tokenizer.json that
  exists must load. Tokenizers whose descriptions differ encode all characters of two Unicode planes,
  combinations of word boundaries, and the vocabulary in three arrangements. Requiring equal descriptions
  would refuse equal tokenizers that two library versions wrote.
- **Failed attempt:** An independent tester (a model) found two faults of the first fix. It compared each tokenizer
  only with the first, so two sources could give one id to different added tokens; now all pairs are compared.
  It also made a stored run whose tokenizers differ on rare texts refuse every new source, and `export`. Now a new
  source may equal any of the run's tokenizers, and `export` gives its tokenizer the corpus's rules.
- **Third fix:** Every probe began with a letter, so a space at the start of a text was not compared. The probes now start with each fragment.
- **Fourth fix:** Equal vocabularies with other merges passed. A copy of the corpus's tokenizer now gets the merges of merges.txt, and is probed too.
- **Cost:** About 0.6 s for 50,000 tokens, if the descriptions differ. t5-small and flan-t5-small now count
  as different, because of a trailing space. So do variants that differ in a leading space. Without
  a tokenizer.json, the normalizer and the pre-tokenizer are those of a class of transformers, and are not compared.
- **Test:** `test_tokenizer_sources.py`: `test_rules_are_compared_by_their_effect`,
  `test_vocabulary_without_a_tokenizer_json_is_compared`; `test_tokenizer_variants.py`;
  `test_space_at_the_start_of_a_text_is_compared`, `test_merges_of_a_tokenizer_without_a_tokenizer_json_are_compared`.
