# No pattern could enter a subdirectory on `rclone serve http`

- **Found by** an independent tester (a model).
- **Symptom:** `cannot list ...: FileNotFoundError`, although the link worked.
- **Cause:** the listing removed the link's trailing slash, and rclone does not redirect.
- **Fix:** the URL is requested as the index states it.
- **Cost:** none. The mock of `test_remote_directory_that_cannot_be_listed_is_not_omitted` now fails at `/b/` instead of `/b`.
- **Test:** `test_index_variants_give_the_local_files`.
