# A failed stat of an added manifest ends a peer

- **Found by:** a tester (a model), with injected I/O errors.
- **Symptom:** one EIO ended a running peer with status 2.
- **Cause:** `Path.exists` raised in a job without an error handler.
- **Fix:** the manifest counts as missing until the next listing.
- **Cost:** it may be downloaded again.
- **Test:** tests/peer/test_file_errors.py, `test_manifest_with_failing_stat_counts_as_missing`.
