# A restored volume snapshot committed a second history

- **Found by** an independent tester (a model).
- **Symptom:** a volume voted on a second machine with `--trust-disk`. After a rollback it started on the first machine without
  recovery, and committed other steps. So did a directory that rsync restored, if the first machine had last run commit ce3ffbc.
- **Cause:** a snapshot keeps the inode number and ctime that the vote digest is tied to. A digest of ce3ffbc is tied to nothing.
  A rollback on one machine is safe: the digest then differs, or the peer has not voted since the snapshot.
- **Fix:** the digest is also tied to the superblock's sysfs directory, which each mount creates anew, and to `f_fsid`. A digest of
  ce3ffbc is void if a vote file's ctime differs from its mtime or is later than the digest, as after a restore.
- **Failed attempt:** finding the device only in `/sys/dev/block`, which a container can mask. `/proc/partitions` now stands in.
- **Rejected:** mount ids, which change when a container restarts, so that 2 of 3 peers would no longer resume.
- **Still open:** a file server's or ZFS's snapshot, and a volume's while the digest is of ce3ffbc or `/sys/fs` is hidden. The first machine and the member
  that was down then have the same state as after a process restart, which must need no recovery. Only refusing `--trust-disk`
  on another machine would prevent it, and containers share machine ids.
  `test_digest_is_void_after_a_rollback_of_a_file_server` is expected to fail.
- **Cost:** a peer recovers after its volume was unmounted, as after a reboot. The reproduction of an unreadable gradient remounts a
  volume while a third lab is down, so its adapted copy starts that peer with `--trust-disk`.
- **Tests:** tests/peer/test_volume_snapshots.py.
