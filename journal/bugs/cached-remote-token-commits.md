# A changed token in the cache of remote rows committed

- **Found by** an independent tester (a model), as a gap in [an unreleased fix](peer-faults-that-commit-wrong-steps.md).
- **Symptom.** With a corpus over HTTP, one bit changed in a peer's memory. The peer then repeated another lab's shards, and the step committed with a wrong loss, even at `audit_fraction = 1`.
- **Cause.** The corpus kept the remote rows of three steps, and the loss weights of 256, without a hash. The tokens' hash was computed from whatever those caches returned.
- **Fix.** Each cached row and loss weight has a hash, which every use checks. After a mismatch it is read or computed again, with a warning.
- **Limit.** A change during the one call that reads an assignment's rows precedes that assignment's hash.
- **Cost.** One hash for each use of a remote row: [2 µs](../cost-of-correctness-fixes.md#single-operations) for 1,024 tokens.
- **Test.** `test_cached_row_that_changes_in_memory_is_fetched_again`, `test_cached_loss_weight_that_changes_in_memory_is_computed_again`.
