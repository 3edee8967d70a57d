# An unedited founder read the whole corpus before its first start

- **Found by** an independent tester (a model), on real processes. A regression of a3f13519.
- **Symptom.** After `join --corpus`, with `data.tokenizer` inside the corpus and a base with a further added word, the founder searched the whole corpus for that word.
- **Cause.** `join` could not read the tokenizer at the inviter's path, so the one hash in `tokenizers.digest` differed at the first start, and any difference repeated the search.
- **Fix.** The file has a hash for each tokenizer. The search depends only on the base, so only the base's hash repeats it.
- **Rejected.** Hashing the relocated config in `join`. It misses a `corpus` that is set in peer.toml afterwards, and records this lab's copy as checked without a comparison.
- **Cost.** Such a founder compares its tokenizers once, which reads no token file.
- **Test.** `test_data_tokenizer_that_becomes_readable_causes_no_search`.
