# Processes in one cgroup each took its whole memory limit

- **Found by** independent testers (models).
- **Symptom:** a peer with four local workers started in the smallest budget, and then stalled or was killed. The three peers of `local` were killed again and again. `doctor` accepted a `memory.high` of 400M.
- **Cause:** the budget was checked before the workers were subtracted, and then silently raised to the minimum. No process knew of the others, and only `memory.max` was read.
- **Fix:** the check follows the subtraction. `local` tells its peers how many peers and workers share the limit. Pilots and commands subtract the memory of their cgroups that cannot be evicted.
  `memory.high` limits budgets, but does not count as a worker's cap.
- **Open:** pilots that start together see none of each other's memory. Dividing the limit needs a way to find the others, and a first pilot that gives up its caches for a later one; neither was built.
- **Cost:** some starts that worked in a tight limit are refused, and `doctor` reports them as errors instead of warnings. `--peer-memory` still sets a budget without subtracting workers.
- **Tests:** `test_the_default_budget_leaves_room_for_the_local_workers`, `test_the_peers_of_a_local_mesh_divide_one_limit`, and `tests/launch/test_cgroups.py`.
