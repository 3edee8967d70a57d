# A quoted pattern of `prepare` omitted the directories that it matched

- **Found by:** An independent tester (a model).
- **Symptom:** `'crawl/*.parquet'` lacked every data set that Spark had written as a directory. Unquoted, it
  was complete.
- **Cause:** Only literal directories were expanded, and the listing dropped the others.
- **Fix:** For `prepare`, a matching directory stands for its files, locally and remotely. Patterns of token
  files still match files only, since stored runs depend on that.
- **Cost:** A repeated command adds the omitted inputs as further token files.
- **Test:** `test_prepare_output.py`: `test_pattern_that_matches_a_directory_reads_its_files`.
