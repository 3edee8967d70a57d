# Pilots in containers did not see each other's claims

- **Found by** an independent tester (a model).
- **Symptom:** two pilots without a cgroup limit, each with its own `/proc`, planned 90,758 MiB each on a machine of 128,961 MiB.
- **Cause:** the claims were locks on `/proc/meminfo`, which is another inode in each mount.
- **Fix:** they are locks on the time namespace's inode, which containers usually share.
- **Open:** containers with their own time namespace, or with their own `/proc` before Linux 5.6, have no such file in common.
  `test_pilots_in_separate_time_namespaces_see_each_others_claims` is expected to fail.
- **Cost:** none.
- **Test:** `test_claims_on_the_machine_do_not_depend_on_the_mount_of_proc`.
