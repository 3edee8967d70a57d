# The simulator's slow link outlasted its fault

- **Found by** `burstmesh simulate --pool --seeds 10000`, in seed 9642.
- **Symptom:** after a flipped weight on the only host, the peer received no sum for over 12 steps' time.
- **Cause:** an error of the simulator. A link fault lasts at most 3 steps, but payloads that were queued during it kept their arrival times.
  The new workers' weights still arrived at the slow rate at 323 s, although the fault had ended by 103 s.
- **Fix:** at the end of the fault, queued payloads drain at the restored rate. The stall limit and the pool are unchanged.
- **Cost:** seeds with a slow link have shorter backlogs than before. The pool has an inefficiency that remains: in that seed, each of
  three processes that start together on one host fetches the first 16 chunks from the peer.
- **Test:** `test_flipped_weight_on_the_only_host_with_a_slow_link_does_not_stall_the_step`.
