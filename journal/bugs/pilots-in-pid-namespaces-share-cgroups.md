# Pilots in two PID namespaces removed each other's cgroups

- **Found by** an independent tester (a model).
- **Symptom:** after one pilot had ended during an outage, every launch of the other failed with ENOENT.
- **Cause:** a group was named after a process id, and counted as left over if /proc lacked that id.
- **Fix:** the name has a random part, and the owner holds a `flock` on each directory. Only unlocked groups are
  removed.
- **Cost:** empty groups that a killed supervisor of an earlier version has left are no longer removed.
- **Test:** `test_group_is_kept_while_its_owner_lives_whatever_its_process_id`.
