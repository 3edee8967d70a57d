# A disk of the documented size lost every checkpoint, and then filled with gradients

- **Found by** independent testers (models).
- **Symptom:** with 95 bytes a parameter, no snapshot succeeded after the first ENOSPC, and the peer stalled for good.
- **Cause:** a failed snapshot freed one checkpoint and waited for the next interval, whose gradients took that space.
- **Fix:** the snapshot is repeated at once, or every 10 s if nothing could be removed. An overdue one is also written
  at a start, and whenever space has been freed.
- **Incomplete first fix:** when another program freed space, gradients took it within those 10 s. A tester (a model)
  found that. The snapshot is now also repeated at every step.
- **Rejected:** making up a missed snapshot at once, which cost a checkpoint that the next steps did not need. One is
  overdue after one and a half intervals.
- **Cost:** such a snapshot need not be at a multiple of the interval.
- **Test:** `test_snapshot_that_finds_the_disk_full_is_repeated_before_gradients_take_its_space`,
  `test_snapshot_gets_freed_space_before_gradients_take_it`.
