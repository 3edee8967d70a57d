# A failed fsync or a full disk ends a starting peer

- **Found by:** a tester (a model), with injected I/O errors.
- **Symptom:** status 2 after EIO from the directory's fsync, or ENOSPC from opening `lock`.
- **Cause:** both preceded the retry loop.
- **Fix:** both use `retry_disk_operation`.
- **Cost:** none.
- **Test:** tests/peer/test_file_errors.py, `test_start_retries_*`.
- **Configuration files**, the key and the certificate were still read once. They now get three attempts within 0.1 s, since a running peer reads some
  on its event loop. A lasting error ends the start. The test is `test_start_repeats_a_failed_read_of_its_configuration`.
