# The outlier test misjudged a shard's loss and gradient

- **Found by** an independent tester (a model).
- **Symptom.** A loss of 26 times the median committed without an audit. So did one of 137 times, in a task of 48 shards.
- **Cause.** A term's norm was estimated from bit widths, which for the loss's single block gives a power of two. It was also that of the task's sum, so a shard's limit grew with the shard count.
- **Fix.** The executor measures each shard's loss, and in a task of several shards each one's gradient. A term reports the largest, or its sum's estimate [divided by the shard count](correlated-shards-raise-the-outlier-limit.md) if that is larger.
- **Limit.** The gradient norm of a task of one shard is still estimated from the widths of its many blocks.
- **Cost.** One more read of each gradient chunk in tasks of several shards: [0.15 to 0.22 CPU-seconds](../cost-of-correctness-fixes.md#single-operations) a shard at 355M parameters. For the
  demo's model it is 0.3 ms, or 2 to 3% of the task. The field of the pool protocol keeps its format.
- **Test.** `tests/worker/test_term_norms.py`.
