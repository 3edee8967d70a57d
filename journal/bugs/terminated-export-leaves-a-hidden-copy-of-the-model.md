# A terminated export left a hidden copy of the model

- **Found by** an independent tester (a model).
- **Symptom.** Each export that SIGTERM or SIGKILL ended left a directory `.export-*` with the weights.
- **Cause.** The command had no signal handler, and no later export looked for such a directory.
- **Fix.** SIGTERM now unwinds as SIGINT does, also between a rename and the registration of its
  rollback. An export locks its output directory, and removes the same user's staging directories in it.
- **Cost.** A second export into one directory is refused while the first runs. The prefix is now
  `.burstmesh-staging-`, since `.export-*` may be a user's, so earlier leftovers stay.
- **Tests.** `test_signal_leaves_no_staged_files`, `test_concurrent_export_is_refused`.
