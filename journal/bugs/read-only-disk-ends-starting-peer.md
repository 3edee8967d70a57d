# A peer that started during a read-only remount exited

- **Found by** an independent tester (a model).
- **Symptom:** "cannot lock mesh/ada/lock: Read-only file system", with status 2.
- **Cause:** [the retry of EROFS](brief-read-only-remount-ends-peer.md) covered only the files in `data/`, and not the lock or the creation of that directory.
- **Fix:** `is_retryable_error` includes EROFS.
- **Cost:** a peer that is started on a permanently read-only mount logs the error and waits, instead of exiting.
- **Test:** `test_start_retries_lock_on_full_disk`.
