# One unknown character in a short last batch was an error

- **Found by** an independent tester (a model).
- **Symptom.** "cannot encode 1 of 40", after a MiB of good text.
- **Cause.** The limit was 1% of each batch, whatever its size.
- **Fix.** With at least a MiB of input, the limit is at least 1% of a MiB. A first attempt also [merged batches](merged-batches-multiply-memory.md).
- **Cost.** With all fixes together, `prepare` of plain text took [4.5 CPU-seconds instead of 4.7](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_short_remainder_may_lose_as_much_as_a_whole_batch`.
