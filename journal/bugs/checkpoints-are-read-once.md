# A running peer read each checkpoint only once

- **Found by** a reader of the code (a model).
- **Symptom:** later damage to a permanent checkpoint stayed unnoticed until the next start, by when the other copies might
  be gone.
- **Cause:** only a start marked checkpoints as unverified.
- **Fix:** the first pruning after each day does so too. A peer that commits no steps does not prune.
- **Cost:** one background read of all checkpoints a day. One of 355M parameters has 4.3 GB, and takes [1.3 CPU-seconds](../cost-of-correctness-fixes.md#single-operations) from the page
  cache.
- **Test:** `test_permanent_checkpoint_is_read_again_after_the_scrub_interval`.
