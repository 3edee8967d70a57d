# A task's largest shard raised the limit for outliers

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With very unequal shards, as under a loss mask, a norm far over 16 times the median shard's committed without an audit.
- **Cause.** A term had one norm, its largest shard's, which was both tested and part of the median. Whatever made the test stricter also raised the limit.
- **Fix.** A term also has its median shard's norm, without the shards that are 0, and only those set the limit. If the sum exceeds what its shards can add
  up to, it is rounding noise or wrong, and its share for one shard replaces that median.
- **Regression,** found by an independent tester (a model). With a tenth of the answers 25 times longer than the rest, nearly every task was an outlier, and steps took three
  times as long. That cost [remains](long-answers-make-healthy-tasks-outliers.md).
- **Limit.** The reference is the median of the tasks' medians.
- **Cost.** 4 bytes a term. With tasks of 64 shards of
  English text, 60 steps of a tiny GPT-2 had 3 audits and 6 holds, and those of a tiny Llama 2 and 0; a first step has up to 2 audits.
- **Test.** `test_the_largest_shards_of_tasks_do_not_raise_the_limit`, `tests/worker/test_term_norms.py`.
