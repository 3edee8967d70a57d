# A failed write beside the vote digest voided it, or left an outdated one

- **Found by** an independent tester (a model), as a lead, and by the review of all writes that followed.
- **Symptoms,** shown by tests with injected errors:
  - After a kill or a full `/dev/shm` in the write of the data id, the next restart needed a recovery.
  - If a full disk had refused `data/data-id`, the saved id was empty, and matched every backup without that file.
  - A start that could not set up its directory in `/dev/shm` voted on, and left the old digest, which matched a backup.
- **Cause:** the id was written once, in place, and errors were ignored.
- **Fix:** the write at an upgrade is atomic. The later one is repeated every second until it succeeds. An empty id matches nothing,
  and a start that cannot update the digest removes it.
- **Cost:** a peer that stops before that write has succeeded can need a recovery.
- **Test:** the first four in `tests/peer/test_data_id.py`.
- **Refuted:** a failed save of a lone member's voted amendments loses none, since the whole start is repeated.
  `test_failed_save_is_repeated` fails each of its five operations.
