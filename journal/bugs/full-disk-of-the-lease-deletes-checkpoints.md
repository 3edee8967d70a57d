# A full disk under the lease deleted checkpoints on another disk

- **Found by** an independent tester (a model), by reading the code; a test then reproduced the wrong error. It was a regression of
  [the lease's fix](two-hosts-write-one-directory.md), and never released.
- **Symptom:** with `data/` on its own file system, and no space for the lease beside it, each write in `data/` raised `DiskFullError`.
  A peer answers that by deleting checkpoints, which frees nothing for the lease.
- **Cause:** the lease's ENOSPC counted as that of the write.
- **Fix:** it does so only if both are on one device, as for the other files beside `data/`. Otherwise the write is only repeated.
- **Cost:** two `stat` calls for each such failed write.
- **Test:** `test_full_disk_of_the_lease_frees_no_space_on_another_file_system`.
