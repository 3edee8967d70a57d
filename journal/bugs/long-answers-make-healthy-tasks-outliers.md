# Long answers made healthy tasks outliers

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With 40% of the answers 25 times longer than the rest, and 8 shards a task, 100 healthy steps had 60 holds and 142 verifications.
- **Cause.** Each task's norms referred to its own median shard, which was long in some tasks and short in most.
- **Fix.** A shard's loss is [its mean per target](long-answers-raise-the-outlier-limit.md). That run then had no hold and 26 verifications.
- **Failed attempt.** With the task's longest answer as the unit, 100 steps still had 41 holds with 3 shards a task.
- **Test.** `test_the_limit_on_a_loss_per_target_is_independent_of_all_target_counts`.
