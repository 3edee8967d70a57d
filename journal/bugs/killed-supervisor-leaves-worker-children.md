# A worker's child processes outlived a killed supervisor

- **Found by** an independent tester (a model).
- **Symptom.** A custom model's helper process still ran after the supervisor had been replaced and the peer had stopped.
- **Cause.** Only the supervisor that had started a worker killed the processes in its cgroup.
- **Fix.** The launcher kills all processes in the cgroups of its own dead supervisor, before it starts the next one and when it closes. It leaves other dead owners' processes alone, which may belong to another job. So helpers still remain if the peer or pilot and its supervisor are killed together: `test_the_next_owner_kills_the_processes_of_a_dead_owners_workers` is an expected failure.
- **Cost.** None.
- **Test.** `test_processes_in_a_workers_cgroup_end_with_a_killed_supervisor`.
