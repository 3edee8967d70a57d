# A short answer hid a wrong loss in its task

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A task had shards of 2 and 128 targets, and the other tasks only shards of 128. Its loss of 100 times the median committed.
- **Cause.** A shard's norms were divided by its targets relative to its own task's median shard, but tested against the other tasks' medians.
- **Fix.** A term's norms refer to its task's shard with the most targets. The tested norm is never below the largest shard's, and the one that
  sets the limit never above it, unless the sum is. So no target counts make that test weaker than a comparison of the tasks' largest shards.
- **Rejected.** One unit for all tasks would pass a wrong long answer that such a comparison catches. Without any scaling, a step with a few long
  answers waits for the verifier to repeat nearly every task, which took three times as long.
- **Limit.** If most tasks have a shard with r times the median's targets, the limit is r times higher for the loss, and √r times for the gradient.
  That also covers a task of only short answers, which the replaced scaling tested against the median shard. Both cases have an expected failure.
- **Cost.** See [the healthy runs](long-answers-make-healthy-tasks-outliers.md).
- **Test.** `test_a_short_answer_does_not_hide_a_wrong_long_one_in_its_task`,
  `test_target_counts_neither_lower_the_norm_nor_raise_the_median_past_the_largest_shard`.
