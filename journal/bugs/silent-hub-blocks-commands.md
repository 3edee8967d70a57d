# A Hub that never replied blocked a restart and `export`

- **Found by** an independent tester (a model).
- **Symptom:** neither printed anything within 120 s.
- **Cause:** `list_repo_files` has no timeout, and the saved listing was read only offline.
- **Fix:** the saved listing of a commit is read first. A request runs in a daemon thread, and fails after 60 s.
- **Cost:** a listing that takes longer fails.
- **Test:** `test_silent_hub_times_out_unless_the_commit_has_a_saved_listing`.
