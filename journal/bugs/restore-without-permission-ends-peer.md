# A restore that briefly lacked permission ended a running peer

- **Found by** a model, by reading the code.
- **Symptom:** a peer that restored its state after a fault of its machine exited if a file gave EACCES or EPERM.
- **Cause:** [the retry of such errors](write-without-permission-ends-peer.md) covered writes and fetched snapshots, but not `Replica.restore_state`.
- **Fix:** the restore is repeated every second, and logs the error.
- **Cost:** after a permanent loss of permission, the peer waits instead of exiting.
- **Test:** `test_restore_after_a_fault_is_repeated_only_without_permission`.
