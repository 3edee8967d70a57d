# Samples always took the same worker of a host

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom.** One of a host's two workers miscomputed for all 120 steps, while 25 samples confirmed its host.
- **Cause.** A sample took the host's first and smallest task, which the same worker got in each step.
- **Fix.** Samples and overdue audits take the worker that has gone longest without a confirmed audit, counted from its start.
- **Limit.** A fault of one process among n can last n turns: up to 7 steps instead of 2 for three workers in the simulator. No choice of samples avoids that.
  With 15 hosts of 8 workers, a turn of 12 steps has about 16 samples at the default fraction, for 120 workers. Sampling all would multiply the audits' work by n.
- **Cost.** A sample may be of a larger task. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), with one slower worker on each host, the mean step took
  18.8 s instead of 19.4, with 28 repetitions instead of 31.
- **Test.** `test_the_workers_of_a_host_take_turns`. `test_last_sampled_worker_of_a_host_is_found_within_one_turn` is expected to fail.
