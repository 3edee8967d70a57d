# A full disk ended a spilling peer with SIGBUS

- **Found by** an independent tester (a model).
- **Symptom:** on ext4 with large folios and on btrfs, within the first two periods in which another program filled the disk.
- **Cause:** a write fault needed blocks although the file was preallocated. On ext4 it allocates its whole folio, in which a freed neighbor had left a hole. On btrfs, copy-on-write needs
  new blocks for every write after the first.
- **Fix:** holes are aligned blocks of the largest folio's size, 2 MiB, that no buffer uses any more. Files get btrfs's NOCOW flag. Only Linux 7.3 was tried. ZFS has no such flag.
- **Not chosen:** no holes at all. Short-lived sums and gradients share files, which would pin [an estimated 14 GB](../peer-memory.md) at 1.3B parameters.
- **Cost:** A live buffer can pin up to 4 MiB of its freed neighbors' blocks. In [one run](../cost-of-correctness-fixes.md#spill-files-export-and-fork) of a lone peer at 354M parameters and
  3 GiB, they were at most 0.88 GB, when its spill files held 5.7 GB.
- **Tests:** `test_no_hole_shares_a_folio_with_a_buffer`, `test_a_spill_file_is_not_copied_on_write`. The older test of freed neighbors now keeps every seventh buffer instead of every second, and expects as many freed bytes.
