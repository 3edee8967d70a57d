# A failed fsync or a full disk ends a starting peer

- **Found by:** a tester (a model), with injected I/O errors.
- **Symptom:** status 2 after EIO from the directory's fsync, or ENOSPC from opening `lock`.
- **Cause:** both preceded the retry loop.
- **Fix:** both use `retry_disk_operation`. Unreadable configuration files still end a start.
- **Cost:** none.
- **Test:** tests/peer/test_file_errors.py, `test_start_retries_*`.
- **Still open:** a start could also repeat a failed read of its configuration; that was not tried.
  `test_start_repeats_a_failed_read_of_its_configuration` is expected to fail.
