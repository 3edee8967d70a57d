# A snapshot of another fork was logged and exported as committed

- **Found by** a tester (a model), by reading the code; a test then reproduced it.
- **Symptom:** a start logged the record of a later snapshot that had been copied into `data/` from a fork or its parent,
  and trained on from it. Beside a lost record, `export --step` returned that snapshot's model.
- **Cause:** a snapshot's copy of its record was checked only by the run fingerprint, which forks share.
- **Fix:** the copy must have the hash that the log names for its step, or chain to the step before. If the log names no
  hash, its fork id must be the directory's, and its amendments must agree with the logged steps.
  A snapshot of an earlier release has no fork id, so a fork takes it for foreign if it is beyond the log's end.
- **Remains:** in an original run that an earlier release created, such a snapshot passes if the two histories differ
  only after the log's end. [Fork tags](log-of-another-fork-counts-as-committed.md) cover the other directories.
- **Cost:** one more element in the snapshot's last frame, which earlier releases ignore. An earlier release's fork that
  has lost the end of its log fetches its own later snapshot again.
- **Test:** tests/storage/test_foreign_snapshots.py.
