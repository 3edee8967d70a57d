# A fork onto a symbolic link or a mount point failed after the whole write

- **Found by** an independent tester (a model).
- **Symptom:** `fork --dir` wrote the whole state, and then ended with a traceback.
- **Cause:** the last step renames a sibling directory to `--dir`, which works on neither.
- **Fix:** a link is resolved first. A mount point cannot be replaced atomically, so it is refused before any write.
- **Cost:** none.
- **Test:** `test_fork_follows_a_symbolic_link`, `test_fork_onto_a_mount_point_is_refused_before_any_write`.
