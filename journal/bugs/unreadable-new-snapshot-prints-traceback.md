# `fork` and `reference` printed a traceback for an unreadable new snapshot

- **Found by** an independent tester (a model), as a lead. Real processes with a failing `pread` reproduced it.
- **Symptom:** reading the new snapshot back gave EIO, and the command ended with status 1 and a traceback. No data was lost.
- **Cause:** a peer handles `CorruptSnapshotError`, but these two commands converted only `WriteError`.
- **Fix:** both exit with status 2, and name the file.
- **Cost:** none.
- **Test:** `test_unreadable_new_snapshot_is_an_input_error`.
