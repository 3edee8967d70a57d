# `doctor` passed a directory that `peer` refuses

- **Found by** an independent tester (a model).
- **Symptom:** no error for a lone directory that may be an old copy. The same held for a version that an upgrade has replaced.
- **Cause:** only the peer's start made those checks.
- **Fix:** `doctor` calls them for a stopped peer, under the directory's lock. Like a start, it may restore a newer `members.toml` from `/dev/shm`.
- **Cost:** none.
- **Tests:** `test_lone_directory_that_the_peer_refuses_is_an_error`, `test_replaced_version_is_an_error`.
- **Second find:** a corrupt `revocations.json` or `ancestors.toml`, and `metrics.listen` on the port of `listen`. `doctor` now loads the revocations
  with the peer's function, and holds both ports at once: `test_corrupt_file_that_the_peer_refuses_is_an_error`, `test_metrics_on_the_peers_own_port_are_an_error`.
