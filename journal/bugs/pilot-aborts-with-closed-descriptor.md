# A pilot with a closed standard descriptor aborted

- **Found by** an independent tester (a model).
- **Symptom:** SIGABRT from libuv at the end of the run.
- **Cause:** the event loop had received descriptor 0 or 1.
- **Fix:** every command first opens /dev/null on the closed ones.
- **Cost:** none.
- **Test:** `test_closed_standard_descriptors_are_not_reused`.
