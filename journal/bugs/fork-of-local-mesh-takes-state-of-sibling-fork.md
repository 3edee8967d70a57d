# A fork of a mesh took the state of another fork

- **Found by** an independent tester (a model).
- **Symptom:** `peer-0-fork` beside `peer-0` supplied the weights and the log.
- **Cause:** the glob `peer-*` matched it, and the most advanced directory won.
- **Fix:** `fork` and `local` share one list of a mesh's peers, and all must have one fingerprint and fork id.
- **Cost:** none.
- **Test:** `test_fork_of_a_mesh_ignores_other_directories_in_it`.
