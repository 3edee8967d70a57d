# Under cgroup v2, the memory controller alone gave workers no cgroup

- **Found by** an independent tester (a model), by reading.
- **Symptom:** where only `memory` and `pids` are delegated to users, workers got an rlimit, and a custom model was refused.
- **Cause:** `get_own_cgroup` required `cpu` too.
- **Fix:** without it, the group caps memory, and the CPU quota works as under an rlimit. This ran with mock v2 files, and with real v1 groups whose `cpu` was disabled; not on real v2.
- **Cost:** none.
- **Tests:** `test_delegated_memory_controller_suffices_for_a_cgroup`, `test_cgroup_without_a_cpu_controller_holds_both_caps`.
