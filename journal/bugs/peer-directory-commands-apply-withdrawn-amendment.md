# Commands on a peer directory applied a withdrawn amendment

- **Found by** an independent tester (a model).
- **Symptom:** `batch` and `reference` gave other tokens and checksums than the mesh.
- **Cause:** tables that run.toml appended to the committed list counted, approved or not.
- **Fix:** only the committed list counts, with a warning about the rest. Before the first step of a run or fork, the
  lab's approval stands in for it.
- **Cost:** to preview an amendment, pass run.toml instead of the directory.
- **Test:** `test_peer_directory_stands_for_its_committed_amendments`.
