# A trial start wrote an identity that the earlier release could not read

- **Found by** an independent tester (a model).
- **Symptom:** after any change of `run.toml` and one start of the new release, 123f9b9 ended with a traceback about an
  unknown field.
- **Cause:** the stored run config was kept only if it was equal in every path and amendment. Otherwise the new keys were
  written under the old format version.
- **Fix:** the stored identity of the same run stays as it is until the format is raised.
- **Cost:** until then, commands that read paths from `identity` see those of the earlier start.
- **Test:** `test_start_without_a_majority_leaves_the_files_that_the_earlier_release_reads`.
