# A running peer never saw later uploads

- **Found by:** An independent tester (a model).
- **Symptom:** An added source on `hf://` or `s3://` gave "no file matches" until a restart.
- **Cause:** fsspec keeps each backend and its listings for the life of the process.
- **Fix:** Each call of `list_matches` invalidates each of its backends once.
- **Cost:** Every listing makes requests.
- **Test:** `test_remote_backends.py`: `test_later_listing_has_later_uploads`.
