# The dashboard drew curves through steps that its peer had missed

- **Found by** an independent tester (a model).
- **Symptom.** After a snapshot fetch, straight lines replaced the missed losses, and the speed had an invented ramp.
- **Cause.** The curves came only from `metrics.jsonl`, and had no way to express a gap.
- **Fix.** Missed losses are read from the log, up to 5,000 records a request. Bins have equal widths, and an empty one is a gap.
- **Cost.** A request reads those records in the peer's process. With 5,000 missed steps of 10,000, the first request took
  [69 ms instead of 8](../cost-of-correctness-fixes.md#single-operations), and later ones 3 ms.
- **Test.** `test_missed_steps_have_the_logged_loss_or_a_gap`, and `test_page_survives_a_pause_and_a_restart_of_its_peer` in a
  browser.
