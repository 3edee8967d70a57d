# Processes in one cgroup each took its whole memory limit

- **Found by** independent testers (models).
- **Symptom:** a peer with four local workers started in the smallest budget, and then stalled or was killed. The three peers of `local` were killed again and again. `doctor` accepted a `memory.high` of 400M.
- **Cause:** the budget was checked before the workers were subtracted, and then silently raised to the minimum. No process knew of the others, and only `memory.max` was read.
- **Fix:** the check follows the subtraction. `local` tells its peers how many peers and workers share the limit. Pilots and commands subtract the memory of their cgroups that cannot be evicted.
  `memory.high` limits budgets, but does not count as a worker's cap.
- **Pilots that started together** still saw none of each other's memory. Each now holds a shared lock, as long as its plan's bytes, on the directory of each limiting cgroup and on `/proc/meminfo`.
  Every 2 s it subtracts the others' locks, and ends or starts its extra processes. In a cgroup of 1,744 MiB with plans of 1,595 MiB each, one of two pilots went from 6 processes to 4, the other ran 2, and
  that one went to 6 when the first left. Files in `/dev/shm` were rejected, since containers and users do not share them, and a killed pilot leaves them behind.
- **Limits:** a pilot whose run needs no extra processes claims nothing, and containers without a common visible limit do not see each other. Both count only by what they already use.
- **Cost:** some starts that worked in a tight limit are refused, and `doctor` reports them as errors instead of warnings. `--peer-memory` still sets a budget without subtracting workers.
- **Tests:** `test_the_default_budget_leaves_room_for_the_local_workers`, `test_the_peers_of_a_local_mesh_divide_one_limit`, `test_a_pilot_yields_its_extra_processes_to_another_pilots_claim`, and `tests/launch/test_cgroups.py`.
