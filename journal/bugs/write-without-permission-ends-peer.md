# A write that briefly lacked permission ended a running peer

- **Found by** a review of the journal's remaining limits (a model), and reproduced on a real peer.
- **Symptom:** `chmod 500 data` for six seconds ended the peer with status 2, although the guarantees say that it repeats any failed write.
- **Cause:** EACCES and EPERM [counted as final](brief-read-only-remount-ends-peer.md), which is right only for a start or a command.
- **Fix:** a running peer's disk queue repeats the job. It stops voting, and its log and `status` name the file. The same case now resumes by itself.
- **Second fix:** an independent tester (a model) found that a snapshot's write still ended the peer, since it runs in another queue.
  As after any failed write, a permanent snapshot is now repeated, and another one is skipped.
- **Cost:** after a permanent loss of permission, the peer waits for its operator instead of exiting. A deleted directory still ends it.
- **Test:** `tests/mesh/test_disk_queue.py`.
