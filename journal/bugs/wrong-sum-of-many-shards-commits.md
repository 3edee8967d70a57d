# A wrongly rounded sum of many shards committed

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** With 128 shards in a task, gradients of 27 to 42 times the median committed. Commit 4aa466f6 caught them.
- **Cause.** The fix for [correlated shards](correlated-shards-raise-the-outlier-limit.md) divided a sum's norm by its n shards, although a healthy
  sum is often only the square root of n times a shard.
- **First attempt.** Only a sum of over 1.5 n times its largest shard was divided by that square root. That missed sums of many or of unequal shards.
- **Fix.** Every sum is divided by the square root, since the tested norm [no longer sets the limit](unequal-shards-raise-the-outlier-limit.md).
- **Cost.** A task has at most 64 shards, so equal gradients seem at most 8 times larger than one, which is no outlier.
- **Test.** `test_a_sum_that_its_shards_cannot_explain_is_not_averaged_away`, `test_a_wrong_sum_of_very_many_or_unequal_shards_is_an_outlier`.
