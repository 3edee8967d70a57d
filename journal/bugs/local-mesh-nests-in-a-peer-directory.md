# `local` created a mesh inside a peer directory

- **Found by** an independent tester (a model).
- **Symptom:** training began again at step 1, and `read_log` answered for the nested mesh.
- **Cause:** any directory without peer-0 counted as new.
- **Fix:** a peer's or a reference run's directory is refused, and the API prefers a directory's own peer.
- **Cost:** none.
- **Test:** `test_mesh_cannot_nest_in_a_peer_directory`.
