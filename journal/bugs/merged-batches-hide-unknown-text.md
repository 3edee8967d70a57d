# Merged batches diluted the limit on unknown text

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](short-last-batch-refuses-one-unknown-character.md).
- **Symptom.** A loss of 15% of a MiB drew only a warning.
- **Cause.** The limit was 1% of the merged batch.
- **Fix.** [Nothing is merged](merged-batches-multiply-memory.md).
- **Cost.** With all fixes together, `prepare` of plain text took [4.5 CPU-seconds instead of 4.7](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_other_batches_do_not_dilute_a_loss`.
