# ESTALE on a read ends a running peer

- **Found by:** a tester (a model), with injected I/O errors.
- **Symptom:** 5 s of ESTALE ended a peer, but 5 s of EIO did not.
- **Cause:** the disk queue repeated only WriteError and ReadError.
- **Fix:** it also repeats a job after ESTALE, which still does not count as corruption. Reads outside that queue are unchanged.
- **Cost:** with a permanently stale handle the peer waited, until [a later fix](permanent-estale-stalls-peer.md).
- **Test:** tests/peer/test_file_errors.py, `test_disk_queue_retries_read_after_estale`.
