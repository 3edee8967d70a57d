# A peer whose directory was renamed admitted revoked credentials

- **Found by** an independent tester (a model).
- **Symptom:** after `mv` of a running peer's directory, the peer went on voting, and a revoked credential joined its pool.
- **Cause:** `data/` is held by a descriptor, but the other files are opened by path. A missing `revocations.json` revokes nothing.
- **Fix:** after each read of that file, once a second, the peer checks that the path still names its directory. If not, it
  exits with status 2 and does not apply what it has read.
- **Cost:** a rename needs a restart. A write in that last second can create a directory at the old path.
  A start at the new path needs a recovery, as after any move.
- **Test:** `test_peer_stops_if_its_directory_is_moved`.
