# After a failed write of a spill file, `export` and `reference` gave wrong results

- **Found by** an independent tester (a model).
- **Symptom:** on a thin-provisioned volume whose pool filled, `export` wrote 13 to 17 of 40 million weights as zeros, and `reference` logged wrong checksums. Both had status 0.
- **Cause:** the kernel evicts a mapped page whose write-back has failed, and reports that only to a sync. Nothing synced the files. `export` copied the weights after
  their only check, and `fork` hashed its state again instead of comparing it with the record.
- **Fix:** `check_spill_files` collects the write errors of all files, also of those that have been released. It runs after each restore, before a reference run's record,
  before a peer's vote, and before an export is published. A command exits with status 2; a peer restores its state. `export` also ties the weights to the committed
  checksum, hashes them again at its end, and reads each tensor back. A custom model's tensors are never spilled, and are not read back. `fork` compares its snapshot with the record.
- **Not chosen:** a sync of whole files. Linux records a write error for the file, before the page can be evicted, so the sync of one page reports it. That was confirmed with failing
  loop devices under XFS, ext4, btrfs and overlayfs on Linux 7.3, with a clean first page. NFS and ZFS were not tried. For 1 GiB of dirty pages in 16 files on ext4, at a load of 35,
  one page each took 0.016, 0.025 and 0.027 s, and the whole files 0.80, 0.82 and 0.84 s.
- **Failed attempt:** a restore checked the files only at its end. Under real write errors a lost gradient was malformed before that, and the peer exited. Any error of a restore now checks them.
  A lone Muon peer in its smallest cgroup then survived 22 periods of write errors on XFS, and its 35 steps equal `reference`.
- **Cost:** those syncs for each evaluation of a peer that spills, and a restore after each write error. At 354M parameters,
  [the syncs took](../cost-of-correctness-fixes.md#spill-files-export-and-fork) 0.12 s a step. `export` makes five more hash passes, and took 17.2 CPU-seconds instead of 14.9 (medians of
  three).
- **Tests:** `tests/storage/test_spill_errors.py`, `test_a_failed_write_is_reported_once`.
