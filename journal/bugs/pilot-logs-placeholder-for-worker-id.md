# A pilot logged "ID" in place of a worker's id

- **Found by** an independent tester (a model).
- **Symptom:** "peer ada refused worker ID".
- **Cause:** the pilot logged the pattern with which it detects a repeated failure.
- **Fix:** it compares the pattern, and logs the message.
- **Cost:** none.
- **Test:** `test_repeated_failure_is_logged_once_with_its_workers_id`.
