# A quoted pattern of `prepare` omitted the directories that it matched

- **Found by:** An independent tester (a model).
- **Symptom:** `'crawl/*.parquet'` lacked every data set that Spark had written as a directory. Unquoted, it
  was complete.
- **Cause:** Only literal directories were expanded, and the listing dropped the others.
- **Fix:** For `prepare`, a matching directory stands for its files, locally and remotely. Patterns of token
  files still match files only, since stored runs depend on that.
- **Failed attempt:** The first fix also applied to stored corpora. An independent tester (a model) showed
  that the unchanged command then added token files, and the corpus's run could not start. It also refused a
  directory that was named beside a pattern that matches it, and a URL that names a directory or ends with `/`.
  Now `prepare.json` records `has_legacy_listing`, true if absent, and such a corpus keeps the earlier listing.
- **Second fix:** Such a corpus only warned about the omitted files. Now `prepare` refuses, and changes nothing, until the command
  names them or no longer matches them.
- **Cost:** That command must be edited once. It then keeps the finished parts, as tried on an interrupted corpus of 123f9b9.
- **Test:** `test_prepare_output.py`: `test_pattern_that_matches_a_directory_reads_its_files`,
  `test_corpus_of_an_earlier_release_keeps_its_listing`, `test_directory_may_be_named_beside_a_pattern_that_matches_it`;
  `test_remote_backends.py`: `test_remote_directory_stands_for_its_files`.
