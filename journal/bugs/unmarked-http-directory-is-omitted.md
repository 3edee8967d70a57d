# A pattern omitted the directories that an index does not mark

- **Found by** an independent tester (a model).
- **Symptom:** on Express's `serve-index`, `prepare` read 2 of 5 files and exited with status 0.
- **Cause:** a link without a trailing slash in its href or text counted as a file.
- **Fix:** each such link that the pattern may need is requested. A redirect to its name with a slash makes it a directory.
- **Cost:** one HEAD request for each link that matches only as a parent, as all do under `**`. An error other than 403, 404 or 410
  there fails the listing. A directory that is neither marked nor redirected still counts as a file.
- **Test:** `test_index_variants_give_the_local_files`.
