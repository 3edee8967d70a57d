# Samples always took the same worker of a host

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom.** One of a host's two workers miscomputed for all 120 steps, while 25 samples confirmed its host.
- **Cause.** A sample took the host's first and smallest task, which the same worker got in each step.
- **Fix.** Samples and overdue audits take the worker that has gone longest without a confirmed audit, counted from its start.
- **Limit.** A fault of one process among n can last n turns.
- **Cost.** A sample may be of a larger task; not measured.
- **Test.** `test_the_workers_of_a_host_take_turns`.
