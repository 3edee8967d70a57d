# The loss guard kept the medians of a damaged log

- **Found by** a tester (a model), by reading the code; a test then reproduced it.
- **Symptom:** a peer that had judged the loss while records were corrupt kept that verdict after it had fetched them, so
  it could halt a healthy run, or miss a divergence that the others saw.
- **Cause:** the median of a block was cached even if records were missing.
- **Fix:** only the medians of complete blocks are cached, and a repair repeats the verdict.
- **Cost:** a peer with damaged records and other members exits 20 s after its verdict instead of 1 s, to allow a repair.
- **Test:** `test_verdict_after_a_log_repair_equals_that_of_an_intact_log`,
  `test_a_verdict_from_a_damaged_log_leaves_time_for_its_repair`.
