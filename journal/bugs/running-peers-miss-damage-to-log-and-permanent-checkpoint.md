# Damage to a running peer's log, and to permanent checkpoints, went unnoticed

- **Found by** independent testers (models).
- **Symptom:** no warning and no repair after four more snapshots, although the other member had both.
- **Cause:** the log was checked only at a start, and the scrub skipped permanent checkpoints.
- **Fix:** each pruning reads the next 256 records, and any failed read of a record starts its repair. The scrub reads
  permanent checkpoints, and their corrupt chunks are fetched and written in place.
- **Cost:** every start reads all permanent checkpoints in the background. Since [a later fix](checkpoints-are-read-once.md),
  it reads them daily too. If a bad page spans two chunks on btrfs, the write in place can fail, and the peer
  says so.
- **Test:** `test_running_peer_fetches_its_corrupt_record`,
  `test_corrupt_permanent_checkpoint_is_repaired_from_another_member`.
