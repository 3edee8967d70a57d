# The `full_disk` fault never failed a vote's write

- **Found by** reading the project's history.
- **Symptom:** no test of real processes covered a failed vote.
- **Cause:** its `RLIMIT_FSIZE` had been raised from 0 to 4 KiB for TLS's memory file, and a vote is smaller.
- **Fix:** while that limit is set, the wrapper fails every write in `data/`.
- **Cost:** none.
- **Test:** `test_full_disk_fault_fails_a_vote_write_below_the_kernels_limit`,
  `test_full_disk_fault_fails_the_vote_write_of_a_real_peer`.
