# The dashboard plotted steps that a restore had discarded

- **Found by** an independent tester (a model).
- **Symptom:** after all labs had restored step 10 and trained with another learning rate, 48 of 60 plotted losses differed from the log.
- **Cause:** each step's first line in `metrics.jsonl` counted.
- **Fix:** the last line of each run of consecutive timed steps is compared with the log, and so are earlier ones while they differ. Letting later lines replace earlier ones would miss the steps that a peer has fetched in a snapshot.
- **Cost:** about one read of the log for each request: [10 µs](../cost-of-correctness-fixes.md#single-operations), in a request of 3 ms for 10,000 steps.
- **Test:** `test_steps_that_a_restore_has_discarded_are_not_plotted`.
