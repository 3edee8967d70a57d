# A stored path that was relative to the working directory became a Hugging Face name

- **Found by** an independent tester (a model). It is a regression of an unreleased fix.
- **Symptom.** A run that commit 4aa466f6 had stored with `init_from = "base"` could not be resumed, exported or recomputed.
  `run_local_mesh` refused a caller's relative path.
- **Cause.** [An earlier fix](working-directory-replaces-hub-name.md) made readers take only absolute paths for local ones, but neither
  stored runs nor a caller's config had been resolved.
- **Fix.** A run that has begun, and whose numerics version is below 6, resolves `init_from` and `data.tokenizer` against the working
  directory if the path exists there. A pinned commit takes precedence. `run_local_mesh` resolves its caller's sources.
- **Cost.** In those runs, and in `run_local_mesh`, a directory at the path of an unpinned name replaces that name, as it did in 4aa466f6.
- **Tests.** `test_stored_sources_may_be_relative_to_the_working_directory`,
  `test_sources_of_the_api_are_relative_to_the_working_directory`.
