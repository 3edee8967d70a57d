# Processes outlived a killed supervisor

- **Found by** independent testers (models).
- **Symptom:** a custom model's children kept running if the supervisor and its peer or pilot were killed together. Where `prctl` is refused, as in AWS Lambda, workers got no signal either.
- **Cause:** the parent-death signal covers only direct children, and only the supervisor's own launcher emptied its cgroups.
- **Fix:** local workers inherit the read end of a pipe that sends SIGKILL to the supervisor's process group when its write end closes. Any later owner of a group in the same cgroup kills what has left that process group.
- **Limits:** such a detached process runs until then. A launch command gets only the parent-death signal, since it needs SIGTERM to cancel its job.
- **Cost:** one descriptor for each worker.
- **Tests:** `test_worker_and_its_child_end_with_a_killed_supervisor_without_prctl`, `test_the_next_owner_kills_the_processes_of_a_dead_owners_workers`.
