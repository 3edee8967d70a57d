# A flipped weight on the only host stalls a pool behind a slow link (open)

- **Found by** `burstmesh simulate --pool --seeds 10000`, in seed 9642. That seed passes at e558a85; the reason was not traced.
- **Symptom:** the peer receives no sum for over 12 steps' time.
- **Cause:** the host's processes end after the flip, and its link then becomes slow. Their successors fetch all weights, a chunk in 7 s.
  The transfer advances, so the stall has an end.
- **Not tried yet:** keeping the chunks whose hashes are right.
- **Test:** `test_flipped_weight_on_the_only_host_with_a_slow_link_does_not_stall_the_step`, which is expected to fail.
