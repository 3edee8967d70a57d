# From 4M parameters on, a peer's workers got no cgroup v2

- **Found by** an independent tester (a model).
- **Symptom:** rlimits instead, or status 2 with `enforcement = "cgroup"`.
- **Cause:** the state cache started a child before the peer had moved into its leaf group, and a group with a process cannot cap its children.
- **Fix:** the peer moves first. This was run with a v2 group that has no controllers, where the kernel's precondition was checked instead.
- **Cost:** none.
- **Test:** `test_a_peer_enters_its_leaf_cgroup_before_it_starts_a_child`.
