# `amend` needed the files of dropped sources

- **Found by** an independent tester (a model).
- **Symptom:** once they were deleted, no source could be added, and `manifest` failed.
- **Cause:** the check for overlaps opened every stream that was ever added.
- **Fix:** a stream that no later step uses is compared only while its files are intact.
- **Cost:** none.
- **Test:** `test_source_can_be_added_without_the_files_of_a_dropped_one`.
