# Long answers raised the limit for outliers

- **Found by** an independent tester (a model), in [an unreleased fix](short-answer-hides-a-wrong-loss.md).
- **Symptom.** If most tasks had a shard with r times the median shard's targets, a loss of 16r times the median could commit, and a gradient norm of 16√r times.
- **Cause.** A term's norms had the unit of its task's longest answer, which raised the limit of every other shard.
- **Fix.** No shard's targets affect another's norms. A gradient norm is not scaled at all. A shard's loss is its mean per target, like the logged loss,
  since its sum is r times the median's on healthy hosts. A shard without targets counts as one with the step's mean.
- **Rejected.** Testing the losses' sums makes most tasks with a long answer outliers, and steps took three times as long.
- **Cost.** None that showed with answers of 4 and 100 targets: 100 steps had no hold with 8 shards a task, and 1 instead of 41 with 3 (one run each).
  A healthy shard whose gradient norm or loss per target really is over 16 times the median is audited, as without a mask. With 70% long answers that the model predicts
  almost perfectly, the short ones are such shards: the verifier repeated all 150 tasks of 50 steps, which took 0.54 s each instead of 0.21 s with 30% (one run each).
- **Test.** `test_a_long_answer_that_is_miscomputed_sixfold_is_an_outlier`, `test_a_wrong_short_answer_is_an_outlier_if_only_other_tasks_have_long_ones`,
  `test_the_limit_on_a_loss_per_target_is_independent_of_all_target_counts`.
