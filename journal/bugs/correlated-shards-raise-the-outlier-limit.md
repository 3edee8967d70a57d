# Correlated shards raised the limit for one shard's gradient

- **Found by** an independent tester (a model).
- **Symptom.** In a task of 64 shards of English text, a shard with 19 to 25 times the median shard's norm committed without a hold.
- **Cause.** A term reported at least its sum's norm divided by the square root of the shard count. Real gradients are correlated, so that value set the median, at up to 8 times a shard's norm.
- **Fix.** It is divided by the shard count, as the loss's is. The simulator's engine now reports its shards' norms itself.
- **Follow-up.** That hid [a wrong addition](wrong-sum-of-many-shards-commits.md), so the reference now has [a field of its own](unequal-shards-raise-the-outlier-limit.md).
- **Cost.** The limit is lower. [The follow-up](unequal-shards-raise-the-outlier-limit.md) counts the audits and holds of English text with both fixes.
- **Test.** `test_correlated_shards_do_not_raise_the_reported_norm`.
