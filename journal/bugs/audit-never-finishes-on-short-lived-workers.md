# An audit never finished on short-lived workers

- **Found by** an independent tester (a model).
- **Symptom.** With workers that lived for a fifth of a shard, a step that waited for an audit had not committed after 150 kills.
- **Cause.** Audits saved no boundary values, since the store could not tell theirs from the original's. Each retry of the original also needed an audit of its own.
- **Fix.** Boundary values have a lineage id, and a check saves them after its first death. An audit belongs to a task's shards instead of one attempt.
- **Cost.** The pool's protocol has version 7.
- **Test.** `test_complete_audits_finish_if_no_worker_lives_as_long_as_a_shard_takes`.
