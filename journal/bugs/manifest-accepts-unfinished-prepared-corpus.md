# A run could begin on part of a prepared corpus

- **Found by:** An independent tester (a model).
- **Symptom:** `manifest` accepted the output of a killed `prepare`, of a job array that was killed in its
  join, and a copy that lacked a token file.
- **Cause:** prepare.json was read only for its tokenizer, and an array wrote it last.
- **Fix:** `data/prepare_checks.py` refuses a new run or source whose pattern would match another set of
  files in the finished directory. A joining job creates prepare.json before its first token file.
- **Cost:** One more listing when a run is created. A deliberate subset needs
  a pattern that excludes the other files.
- **Test:** `test_incomplete_corpus.py`: `test_interrupted_prepare_is_refused`,
  `test_prepared_corpus_with_a_missing_file_is_refused`.
