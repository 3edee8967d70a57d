# A short answer hid a wrong loss in its task

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A task had shards of 2 and 128 targets, and the other tasks only shards of 128. Its loss of 100 times the median committed.
- **Cause.** A shard's norms were divided by its targets relative to its own task's median shard, but tested against the other tasks' medians.
- **Fix.** The first one gave a term's norms the unit of its task's longest answer, which [raised the limit](long-answers-raise-the-outlier-limit.md).
  No norm is scaled any more.
- **Cost.** That of unscaled norms, [measured on four corpora](long-answers-make-healthy-tasks-outliers.md).
- **Test.** `test_a_short_answer_does_not_hide_a_wrong_long_one_in_its_task`, `test_a_loss_over_16_times_the_median_is_an_outlier_whatever_its_targets`.
