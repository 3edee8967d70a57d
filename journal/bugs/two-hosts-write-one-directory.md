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
  land. A holder that cannot create its file on a full disk is not seen until it can. Real NFS was not available for a
  test.
- **Test:** `tests/peer/test_lease.py`.
- **Still open:** refusing mounts with local locks would end both cases, at the cost of their use by one host.
  `test_two_hosts_do_not_both_lease_a_directory_on_a_full_disk` is expected to fail.
