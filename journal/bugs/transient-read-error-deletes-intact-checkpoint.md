# One transient read error deleted an intact checkpoint

- **Found by** independent testers (models).
- **Symptom:** after one EIO during the scrub, `export --step 32` was refused for good. A corrupt copy of the log entry
  at the file's end had the same effect.
- **Cause:** the scrub took any failed check for corruption.
- **Fix:** reads are repeated. A checkpoint that stays unreadable is removed only if it still is after the disk has
  written and read back another snapshot. A start writes a corrupt copy of the entry again.
- **Cost:** an unreadable checkpoint keeps its space for one more snapshot interval, unless
  [the disk is full](full-disk-removes-unreadable-snapshot.md).
- **Test:** `test_unreadable_checkpoint_is_removed_only_after_the_disk_has_worked`,
  `test_checkpoint_with_a_corrupt_copy_of_its_record_is_repaired`.
