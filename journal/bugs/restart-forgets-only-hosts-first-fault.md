# A restart of the peer forgets an only host's first fault (open)

- **Found by** a model's reading, and shown in the simulator.
- **Symptom.** A pool's only host miscomputes once before the peer's restart and once after it. Each fault ends only a worker, although the second should exclude the host.
- **Cause.** `WorkerManager` keeps the first conviction in memory. `hosts.json` has only the suspicion, which other evidence causes too, and which one confirmed task ends.
- **Limit.** Both faults are logged and retracted, and the host's tasks are audited until one is confirmed.
- **Not attempted.** A fix needs a further field in `hosts.json`, with rules for readmission and for the other labs' copies.
- **Test.** `test_only_host_is_excluded_at_its_second_fault_after_a_restart_of_the_peer` is expected to fail.
