# A data set's README became a document

- **Found by** a model; it was a known issue.
- **Symptom.** `prepare DIR` of a downloaded data set trained on its card, with status 0.
- **Cause.** Any file that is neither JSON Lines nor Parquet is one document.
- **Fix.** A README or LICENSE that a wildcard or a directory matches is refused among Parquet files, or among JSON Lines alone. Among other text it
  stays a document, and so does a file that is named, that a corpus already has, or that an earlier release began to prepare.
- **Cost.** Such a directory needs a pattern, such as `'DIR/**/*.parquet'`.
- **Test.** `test_readme_beside_parquet_files_is_refused`, `test_readme_stops_only_an_input_that_version_4_did_not_begin`.
