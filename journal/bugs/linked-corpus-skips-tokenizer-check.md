# A linked corpus escaped the tokenizer check

- **Found by:** An independent tester (a model).
- **Symptom:** `init` accepted another tokenizer for a corpus in the layout of the Hugging Face cache.
- **Cause:** prepare.json was sought only beside a link's target, whose name is a hash there.
- **Fix:** It is sought beside both the link and its target.
- **Cost:** None.
- **Test:** `test_incomplete_corpus.py`: `test_tokenizer_of_a_linked_corpus_is_compared`.
