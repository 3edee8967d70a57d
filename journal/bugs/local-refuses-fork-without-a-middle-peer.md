# `local` refused a fork that had dropped any peer but the last

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom:** after `fork --members` had written `peer-0` and `peer-2`, `local` exited with "peer-1 is not a peer's directory".
- **Cause:** it derived the names from the number of directories, and read the stored run from `peer-0`. So did the Python API.
- **Fix:** both use the directories that exist.
- **Cost:** none.
- **Test:** `test_local_mesh_continues_a_fork_without_its_first_peer`.
