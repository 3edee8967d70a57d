# `verify`, `log` and `export` believed another fork's files

- **Found by** a model, by reading the code; tests then reproduced it.
- **Symptom:** `verify` called a snapshot missing that the directory had never had, if a `verified-K` was copied from another
  fork, or if a start had marked a foreign snapshot that was then moved away as advised. A foreign `snapshot-K` after the
  log's end made `verify`, `log` and `export` fail with "step K - 1 was committed".
- **Cause:** those readers trusted a file's name, which had only a step.
- **Fix:** a marker's name has a hash of the state's checksum and the fork id. A start marks only snapshots that match their
  record. A foreign snapshot is no evidence of a commit, and `verify` names it.
- **Remains:** a copied `keep-K` only
  keeps one more checkpoint. Gradients are used only by their hashes.
- **Cost:** none.
- **Tests:** tests/storage/test_foreign_snapshots.py.
- **Later:** [the log and the votes](log-of-another-fork-counts-as-committed.md) got a tag too.
