# A refused spill file went to memory, and the kernel killed the process

- **Found by** an independent tester (a model).
- **Symptom:** on a full disk, `verify`, `export` and `fork` were killed for memory, although /var/tmp had room.
- **Cause:** the allocator fell back to memory after any error, and the commands chose their directory by its permissions alone.
- **Fix:** a command tries /var/tmp, and then exits with status 2. A peer's job waits, outside the allocator's locks, while the peer removes checkpoints.
- **Received data** still went to memory, since an event loop cannot wait. Now one such allocation pauses the workers' links and the members' bulk streams until the disk or the budget has room.
  Members' messages still pass. With a full ext4 disk for 25 s, the heap of one of three peers went from 123 to 125 MiB, and it caught up afterwards.
- **Open:** all waits end if the peer has not started a removal for 60 s: a restore runs on the queue that removes files, and would otherwise wait for itself. Letting only the restore fail and repeat
  was examined, but not built: snapshot loads on that queue have no such retry, and a download, which also delays removals, needs the paused links. `test_jobs_stay_within_the_budget_if_no_removal_starts` is expected to fail.
- **Cost:** a peer computes nothing while its disk refuses spill files. It could not vote then anyway.
- **Tests:** `test_a_job_waits_for_a_full_disk`, `test_received_frames_stay_within_the_budget_on_a_full_disk`, `test_a_command_tries_another_disk_and_then_fails`, and their neighbors. They replace the test that expected the fallback to memory.
