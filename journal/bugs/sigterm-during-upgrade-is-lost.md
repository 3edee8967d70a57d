# A SIGTERM during an upgrade was lost

- **Found by** an independent tester (a model).
- **Symptom:** the new version started and trained on.
- **Cause:** the main task's result was returned without a look at the signals that arrived while it closed.
- **Fix:** the event loop reads them once more, and a signal discards the result. From then until the loop has closed, plain handlers record them.
- **Cost:** none.
- **Tests:** `test_signal_during_the_shutdown_discards_the_result`, `test_sigterm_before_the_event_loop_closes_cancels_an_upgrade`.
