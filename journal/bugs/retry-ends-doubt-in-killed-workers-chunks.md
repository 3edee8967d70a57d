# A retry ended the doubt in a killed worker's chunks

- **Found by** an independent tester (a model).
- **Symptom.** A worker was killed just after one of its chunks had exceeded 16 times the median. The step committed with 7 to 10 times the true gradient norm.
- **Cause.** The whole norm cleared the doubt, although most of its terms were the healthy retry's.
- **Fix.** The whole norm ends a doubt only if one attempt has supplied all terms. Otherwise the task is audited.
- **Not done.** Auditing every retried task would make each kill cost two tasks. A killed worker's chunks that are all within their limits count as a smaller error, which canaries and samples find.
- **Cost.** One audit when a task has both a large chunk and a retry. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), that step took 17.7 s instead of
  9.7. With ordinary shards, 80 kills caused no further audit.
- **Test.** `test_a_retry_does_not_end_the_doubt_in_the_chunks_of_a_killed_worker`.
