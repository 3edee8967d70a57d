# A corrupt `identity` read as a new directory

- **Found by** independent testers (models).
- **Symptom:** `log` printed nothing and exited with 0 for 20 committed steps.
- **Cause:** a bad frame and a missing file gave the same result.
- **Fix:** `identity-copy` stands in for it, `verify` reports either file, and a start restores it. Without both,
  commands refuse a directory that holds steps.
- **Incomplete first fix:** an earlier release's directory has no copy, so `reference` gave its run the latest numerics
  version and refused it as another run. A tester (a model) found that. The log's fingerprint now selects the version.
- **Cost:** one more small file. Earlier releases ignore it, so the format version stays 3.
- **Test:** `test_corrupt_identity_is_reported_and_restored_from_its_copy`,
  `test_lost_identity_is_not_taken_for_a_new_directory`, `test_reference_run_keeps_its_version_without_an_intact_identity`.
