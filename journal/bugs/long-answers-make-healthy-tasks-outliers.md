# Long answers made healthy tasks outliers

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With 40% of the answers 25 times longer than the rest, and 8 shards a task, 100 healthy steps had 60 holds and 142 verifications.
- **Cause.** Each task's norms referred to its own median shard, which was long in some tasks and short in most.
- **Fix.** They refer to [the shard with the most targets](short-answer-hides-a-wrong-loss.md). That run then had no hold and 26 verifications.
- **Limit.** If most tasks have no long answer, one that has is still audited: 100 steps had 41 holds with 3 shards a task, and 47 with 2 (one run each).
  The tester measured 31 and 40 before terms had a median norm. Scaling that task down would let a wrong one commit.
- **Cost.** Those further holds.
- **Test.** `test_a_task_of_mostly_long_answers_is_no_outlier_among_tasks_of_mostly_short_ones`. The limit has an expected failure,
  `test_a_healthy_long_answer_is_no_outlier_among_tasks_without_one`.
