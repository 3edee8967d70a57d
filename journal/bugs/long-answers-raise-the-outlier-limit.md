# Long answers raised the limit for outliers

- **Found by** an independent tester (a model), in [an unreleased fix](short-answer-hides-a-wrong-loss.md).
- **Symptom.** If most tasks had a shard with r times the median shard's targets, a loss of 16r times the median could commit, and a gradient norm of 16√r times.
- **Cause.** A term's norms had the unit of its task's longest answer, which raised the limit of every other shard.
- **Fix.** Neither the loss nor the gradient norm is scaled by any shard's targets.
- **Failed attempt,** found by another tester (a model). With the loss as a mean per target, a shard's loss of 830 times the median shard's committed.
  Short answers also became outliers beside long, predictable ones.
- **Cost.** A healthy shard whose loss or gradient norm is over 16 times the median shard's [is audited](long-answers-make-healthy-tasks-outliers.md), as without a mask.
- **Test.** `test_a_loss_over_16_times_the_median_is_an_outlier_whatever_its_targets`, `test_a_long_answer_that_is_miscomputed_sixfold_is_an_outlier`,
  `test_a_wrong_short_answer_is_an_outlier_if_only_other_tasks_have_long_ones`.
