# A short answer hid a wrong loss in its task

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A task had shards of 2 and 128 targets, and the other tasks only shards of 128. Its loss of 100 times the median committed.
- **Cause.** A shard's norms were divided by its targets relative to its own task's median shard, but tested against the other tasks' medians.
- **Fix.** The first one gave a term's norms the unit of its task's longest answer, which [raised the limit](long-answers-raise-the-outlier-limit.md).
  A shard's loss is now its mean per target, and its gradient is not scaled.
- **Test.** `test_a_short_answer_does_not_hide_a_wrong_long_one_in_its_task`, `test_the_limit_on_a_loss_per_target_is_independent_of_all_target_counts`.
