# A full /dev/shm ended `reference` and `verify --recompute` with a traceback

- **Found by** an independent tester (a model).
- **Symptom:** status 1, which for `verify` means a failed check.
- **Cause:** each gradient chunk's lock is a POSIX semaphore, whose error has no path.
- **Fix:** status 2, with a message that names /dev/shm.
- **Cost:** none.
- **Test:** `test_reference_names_a_full_dev_shm`.
