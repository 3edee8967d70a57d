# A resumed fine-tune was pinned again

- **Found by** an independent tester (a model).
- **Symptom.** After a new commit, `api.run_local_mesh(api.load_config(...))`, or `local` with
  `init_from = "name@branch"`, resumed at that commit. The export had its chat template; with new weights,
  the run no longer resumed.
- **Cause.** The stored commit was kept only by the commands, and only for a bare name.
- **Fix.** A source that names the stored run's repository and no commit keeps the stored one. The process
  remembers which commits it resolved itself, so the API tells them from a commit that the user named.
- **Cost.** A change to another branch of one repository does not affect an existing directory; a commit does.
- **Test.** `test_resumed_run_keeps_its_commit_unless_the_config_names_another`.
