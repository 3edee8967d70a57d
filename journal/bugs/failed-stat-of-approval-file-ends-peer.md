# One failed `stat` of an approval file ended a peer

- **Found by** an independent tester (a model).
- **Symptom:** one EIO from the peer's directory gave exit status 2.
- **Cause:** `Path.exists` raises OSError, and the reload caught only InputError.
- **Fix:** `load_optional_toml` tells a missing file from a failure, which the peer logs and retries.
- **Cost:** none.
- **Test:** `test_failed_access_to_an_approval_file_is_an_input_error`.
