# A SIGTERM during an upgrade was lost

- **Found by** an independent tester (a model).
- **Symptom:** the new version started and trained on.
- **Cause:** the main task's result was returned without a look at the signals that arrived while it closed.
- **Fix:** the event loop reads them once more, and a signal discards the result.
- **Cost:** none. A signal between that and the closing of the loop is still lost.
- **Test:** `test_signal_during_the_shutdown_discards_the_result`.
