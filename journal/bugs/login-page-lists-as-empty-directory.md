# A login page listed as an empty directory

- **Found by** a model, as a suspicion. The test reproduced it.
- **Symptom:** a pattern omitted, without a message, the files of a subdirectory for which the HTTP server sent a login or
  maintenance page with status 200, directly or after a redirect.
- **Cause:** every HTML page was an index, and one without links beneath the directory was an empty one.
- **Fix:** a page needs a feature of an index: a link beneath the directory, a link to its parent, its path in the visible text,
  or a list without any text. A page with a password input needs two.
- **Second fix:** HTTP does not mark an index, so a page without a password input that has such a feature still passes.
  So new runs and inputs refuse HTTP wildcards, and a manifest or finished text reveals a missing file. An unfinished `prepare` of format 3
  or earlier was exempt, and is now refused too. With each URL named, an interrupted corpus of 123f9b9 resumed to the same files.
- **Cost:** a subdirectory whose own `index.html` has none of these features is an error, and the patterns must avoid it.
  A manifest of an earlier release still opens, through that release's listing. An unfinished `prepare` needs its inputs named.
- **Tests:** in `test_http_index.py`, `test_page_that_is_no_index_is_not_an_empty_directory`,
  `test_index_without_matches_is_accepted` and `test_manifest_of_the_legacy_listing_opens_beside_a_page_that_is_no_index`;
  `test_login_page_in_the_listing_of_an_earlier_releases_corpus_is_an_error`.
