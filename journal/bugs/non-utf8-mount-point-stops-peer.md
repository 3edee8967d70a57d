# A mount point whose name is not UTF-8 stopped every start

- **Found by** an independent tester (a model).
- **Symptom:** a peer or pilot ended with UnicodeDecodeError.
- **Cause:** /proc/self/mountinfo was read as text.
- **Fix:** it and /proc/self/cgroup are decoded as file names, and mountinfo's octal escapes are undone.
- **Cost:** none.
- **Test:** `test_mount_points_may_have_any_name`.
