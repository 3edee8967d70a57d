# A refused spill file went to memory, and the kernel killed the process

- **Found by** an independent tester (a model).
- **Symptom:** on a full disk, `verify`, `export` and `fork` were killed for memory, although /var/tmp had room.
- **Cause:** the allocator fell back to memory after any error, and the commands chose their directory by its permissions alone.
- **Fix:** a command tries /var/tmp, and then exits with status 2. A peer's job waits, outside the allocator's locks, while the peer removes checkpoints.
- **Limits:** the event thread cannot wait, since it starts those removals and handles signals. So its allocations, such as received frames, still use memory. So does a job if the peer has not
  started a removal for 60 s: a restore runs on the queue that removes files, and would otherwise wait for itself.
- **Cost:** a peer computes nothing while its disk refuses spill files. It could not vote then anyway.
- **Tests:** `test_a_job_waits_for_a_full_disk`, `test_a_command_tries_another_disk_and_then_fails`, and their neighbors. They replace the test that expected the fallback to memory.
