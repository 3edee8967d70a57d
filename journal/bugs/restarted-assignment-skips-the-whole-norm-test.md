# A restarted assignment's first chunks skipped the whole-norm test

- **Found by** an independent tester (a model), by reading. Reproduced in the pool simulator only.
- **Symptom.** Streamed chunks with 100 times their norm stayed delivered, since the head's largest chunk set their own limit.
- **Cause.** The whole norms were compared at an assignment's last total. After a restart, that test covers only the undelivered chunks.
- **Fix.** A restart first compares the whole norms of the totals so far. An outlier retracts the step.
- **Cost.** A healthy shard that is large in only those chunks can repeat one step. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), 33 restarts with
  ordinary shards caused no such retraction. In the [mesh model](../cost-of-correctness-fixes.md#new-epochs-in-the-mesh-model), a retraction after half or three quarters of a step of 21 s
  added 10 to 16 s.
- **Test.** `test_a_restart_tests_the_whole_norm_of_the_delivered_chunks`.
