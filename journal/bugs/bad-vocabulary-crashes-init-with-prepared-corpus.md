# `init` ended in a traceback for a bad vocab.json or merges.txt

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With a prepared corpus and a base without tokenizer.json, `init` ended in a traceback for string ids in vocab.json, or for a merge longer than every token.
- **Cause.** `describe_vocabulary_difference` passed the ids unchecked to the tokenizers library, and did not catch its panic, which is no `Exception`.
- **Fix.** It reports an id that is not a uint32, and the panic, as a difference, so `init` exits with status 2. The library still prints its panic message to standard error.
- **Rejected.** Checking the ids in `read_vocabulary`, since `export` also calls it for runs that compare nothing.
- **Test.** tests/model/test_bad_vocabulary.py.
