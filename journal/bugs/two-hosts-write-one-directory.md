# Two hosts could train in one directory where locks are local

- **Found by** reading the code; the answer of `status` by an independent tester (a model).
- **Symptom:** with `nolock` or `local_lock` on NFS, or `localflock` on Lustre, nothing kept a second peer from
  starting. On another host, `status` and `--withdraw` took a running peer for a stopped one.
- **Cause:** only `flock` and a Unix socket showed a running peer, and neither reaches other hosts there.
- **Fix:** `directory/lease.py`. The holder renews a file's time every second and checks it around each write to
  `data/`. Another host watches that file, refuses if it changes, and otherwise removes it, which stops a paused holder.
- **Rejected:** refusing such mounts, which work for one host; and comparing file times with the clock, which differs
  between hosts.
- **Cost:** a start takes 10 s longer after a power loss, and in a copy of a running or killed peer's directory on
  another file system. Without fencing in the file system, one write of a holder that was paused inside it can still
  land. Real NFS was not available for a
  test.
- **Test:** `tests/peer/test_lease.py`.
- **Incomplete at first:** a holder that could not create or renew its file, as on a full disk, was invisible and wrote on. That
  error now fails each write to `data/`, which a peer repeats. Removals still pass unless another host's file exists, so the start
  frees a full disk, and then at most one host writes. Refusing the lease itself was rejected, since nothing would free that disk.
  A start that has no room for an empty file, and nothing to remove, now waits.
- **Failed attempt:** failing every sync too kept a start on a tmpfs without free inodes from removing anything, since it syncs its
  snapshot's name first. A sync now fails only after a write: `test_start_without_a_lease_file_frees_the_disk`.
- **Still open:** the write of a holder that is paused inside it. The next holder cannot tell such a holder from a dead one, whose
  directory it must take over. `test_holder_that_is_paused_inside_a_write_changes_no_file_of_the_next` is expected to fail.
- **Failed attempt:** a takeover that replaces each file in `data/` with a copy passed that test, whose pause follows the `open`. With the pause between the lease's
  check and the `open`, the write still landed. Renames and removals go by name too. Only a new `data/` directory for each takeover would stop those, and not the
  writes to the files beside it; that was not built.
