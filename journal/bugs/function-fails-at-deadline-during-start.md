# The example function failed if its deadline came while the worker started

- **Found by** an independent tester (a model).
- **Symptom:** `worker function-... exited with status -15`, although nothing had failed.
- **Cause:** the handler's own SIGTERM arrived before the worker had a handler for it.
- **Fix:** that status is no failure. Such a worker has no task yet.
- **Cost:** none.
- **Test:** `test_deadline_during_the_start_of_a_worker_is_no_failure`.
