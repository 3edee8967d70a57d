# `doctor` passed a directory that `peer` refuses

- **Found by** an independent tester (a model).
- **Symptom:** no error for a lone directory that may be an old copy. The same held for a version that an upgrade has replaced.
- **Cause:** only the peer's start made those checks.
- **Fix:** `doctor` calls them for a stopped peer, under the directory's lock. Like a start, it may restore a newer `members.toml` from `/dev/shm`.
- **Cost:** none.
- **Tests:** `test_lone_directory_that_the_peer_refuses_is_an_error`, `test_replaced_version_is_an_error`.
