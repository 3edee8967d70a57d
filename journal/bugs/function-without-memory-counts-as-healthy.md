# A function that always ran out of memory counted as healthy

- **Found by** an independent tester (a model).
- **Symptom.** The peer invoked it again at once, without an error, and no step committed.
- **Cause.** The example's handler returned normally for status 137, as after a hand-off.
- **Fix.** It raises if the worker is killed before the deadline, so the peer logs that and backs off.
- **Cost.** A deployed function needs the new handler.
- **Test.** `test_function_raises_if_its_worker_is_killed`.
