# A path that is not UTF-8 gave a traceback

- **Found by** an independent tester (a model).
- **Symptom:** `init` and `peer` ended with UnicodeEncodeError.
- **Cause:** manifests and identities are JSON, which cannot hold such a name.
- **Fix:** every command names the path, and exits with status 2.
- **Cost:** such paths remain unsupported.
- **Test:** `test_file_name_that_is_not_utf8_is_named`.
