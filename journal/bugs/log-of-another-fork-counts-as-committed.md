# Another fork's log or vote counted as committed (partly open)

- **Found by** a model, by reading the code; tests then reproduced it.
- **Symptom:** a parent's `log` in a fork's `data/` gave the fork the parent's later steps. A reference run logged a later
  snapshot of another reference run, if the two differed only after the log's end.
- **Cause:** forks share a fingerprint and their records, and only `identity` and snapshots had a fork id. Reference runs had none.
- **Fix:** `storage/fork_tag.py`. Every log entry, vote and snapshot has the directory's tag, which for a reference run is random.
  Every reader of a log or vote refuses another tag. A new directory has format 5, which also refuses a missing one.
- **Rejected:**
  - Raising existing directories to format 5. Their own backups have no tags, and 4aa466f6 could no longer open them.
  - A flag in `identity` instead of a format. 4aa466f6 keeps that file, and would write entries without a tag beside it.
  - A random tag for each member. A backup from before a loss of `data/` would be refused.
  - A second frame in the vote file, which a power loss can tear off. The tag's hash is in the sequence number instead.
- **Cost:** 1 to 18 bytes for each log entry, and a read of `identity` when a log or vote is opened. That read takes [22 µs](../cost-of-correctness-fixes.md#single-operations), and the check
  of an entry 0.2 µs. 4aa466f6 refuses a directory that this version has created.
- **Tests:** tests/storage/test_foreign_logs.py, and `test_snapshot_that_differs_only_after_the_end_of_the_log_is_not_logged`.
- **Open:** a directory of format 4 accepts another fork's files that an earlier release wrote. Those hold nothing that
  names their fork. Recording the last untagged step at an upgrade would catch the longer logs among them, but would end the return to
  4aa466f6; that was not built. `fork` gives a run format 5. `test_file_of_a_forks_parent_is_refused[untagged-4-*]` is expected to fail.
- **Why no reader can tell:** a fork from step 16 computes its parent's records up to step 20, bit for bit, unless it is amended. In history 1 it has done so, and
  a live backup has its log of step 20 beside its state of step 16. In history 2 the parent's log was copied into it after step 16. The two directories differ only in the
  entries' times, which nothing else records. History 1 is an ordinary restore, and must keep those steps. The same holds for a vote, a snapshot, and a second mesh of one run.toml.
