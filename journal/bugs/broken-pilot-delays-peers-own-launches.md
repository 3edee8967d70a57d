# A pilot's errors put the peer's launcher into backoff

- **Found by** an independent tester (a model).
- **Symptom:** long after a broken pilot had left, killed local workers were launched after 32 to 45 s, and `status`
  blamed its error for every wait.
- **Cause:** every worker's exception counted against the launcher, and only a successful launch ends a backoff.
- **Fix:** the error of a worker that the pool has not launched is only logged, by the peer and now by its pilot too.
- **Cost:** none.
- **Test:** `test_error_of_a_pilots_worker_is_logged_and_delays_no_launch`.
