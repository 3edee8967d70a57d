# A peer exited if it could not read a fetched snapshot for a moment

- **Found by** an independent tester (a model).
- **Symptom.** `chmod 000 data` for two seconds, while the peer loaded a fetched snapshot, ended it with status 2.
- **Cause.** The load had no error handler, unlike [the writes](write-without-permission-ends-peer.md).
- **Fix.** After EACCES or EPERM, the peer repeats the load every second. It overwrites the whole state.
- **Cost.** After a permanent loss of permission, the peer waits for its operator instead of exiting.
- **Test.** `test_load_of_a_fetched_snapshot_is_repeated_only_without_permission`.
