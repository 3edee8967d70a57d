# A wrongly rounded sum of many shards committed

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** With 128 shards in a task, gradients of 27 to 42 times the median committed. Commit 4aa466f6 caught them.
- **Cause.** The fix for [correlated shards](correlated-shards-raise-the-outlier-limit.md) divided a sum's norm by its n shards, although a healthy
  sum is often only the square root of n times a shard.
- **Fix.** A sum of over 1.5 n times its largest shard, which no healthy addition gives, is divided by that square root again. For uncorrelated shards
  the limit is then 16 times a healthy sum up to 113 shards, and 1.5 times the square root of n beyond.
- **Cost.** None.
- **Test.** `test_a_sum_that_its_shards_cannot_explain_is_not_averaged_away`.
