# No s3:// pattern with a prefix or `**` could be listed

- **Found by:** An independent tester (a model).
- **Symptom:** `s3://bucket/corpus/train-*.npy` ended with a TypeError about `on_error`, since commit
  890e139.
- **Cause:** `glob(on_error="raise")` passes the parameter on, and s3fs accepts it on only one of its three
  listing paths. Without it, two of those paths omit a directory that fails.
- **Fix:** `data/remote_glob.py` expands a pattern with `ls`, which always raises, and lists only
  directories that can hold a match. For `**` it calls `find`, with `on_error` only where that is fsspec's
  default method.
- **Cost:** S3 no longer filters by the pattern's prefix, so the whole directory is listed.
- **Test:** `test_remote_backends.py`: `test_pattern_with_a_prefix_or_a_recursive_wildcard_is_listed`.
