# A deleted manifest of an added source stalled a running peer

- **Found by** an independent tester (a model).
- **Symptom:** if no member had a copy, no step followed until a restart.
- **Cause:** the open stream and its scanned digest were kept for good.
- **Fix:** a failed read closes the streams whose manifests are gone, and a scan is skipped only if its manifest exists.
- **Cost:** none for reads that succeed.
- **Test:** `test_deleted_manifest_of_an_open_source_is_built_again`.
