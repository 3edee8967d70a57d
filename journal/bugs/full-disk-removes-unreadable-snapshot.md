# A full disk and a transient read error removed intact snapshots

- **Found by** a tester (a model), by reading the code; a test then reproduced it.
- **Symptom:** a peer that started on a full disk while its snapshots were unreadable removed all of them, one for each
  attempt. A lone member lost its steps.
- **Cause:** the removal of corrupt snapshots took any failed check for corruption.
- **Fix:** a snapshot is removed if successful reads show a mismatch. One that is only unreadable is removed if a later
  snapshot or a download supersedes it, or if a verified snapshot and intact gradients reproduce it.
- **Cost:** if such a snapshot has no replacement and nothing else can be removed, the peer waits for disk space.
- **Test:** `test_start_on_a_full_disk_keeps_the_snapshots_that_are_unreadable`,
  `test_full_disk_removes_an_unreadable_snapshot_only_if_it_is_replaced`.
