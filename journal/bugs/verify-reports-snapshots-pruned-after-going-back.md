# `verify` missed snapshots that the previous release had pruned

- **Found by** an independent tester (a model).
- **Symptom:** after a lab had gone back to commit ce3ffbc, this version's `verify` called its intact directory corrupt.
- **Cause:** ce3ffbc prunes snapshots, but not their markers.
- **Fix:** a marker without a snapshot is void if a later snapshot has no marker. A start removes it.
- **Cost:** while the latest snapshot lacks its marker, the loss of the older one is not reported.
- **Test:** `test_snapshot_that_an_earlier_release_has_pruned_is_not_missing`.
