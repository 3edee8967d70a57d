# A leader yielded to a slow member that reached one more pool

- **Found by** a tester (a model) of the fix for a lab that is cut from the leader. That fix caused it.
- **Symptom.** Of seven labs, e reached only d, whose link had 12 instead of 30 Mbit/s. The leader resigned for d, which
  owned all chunks, timed out as late, and was yielded to again about every 20 s. 10 steps committed in 40 s instead of 27.
- **Cause.** The election compared only pool counts. It ignored that a pool which reaches few members forces all chunks
  onto them, and that a member had already resigned for its link.
- **Fix.** A pool that reaches no majority counts only if there is no other. A leader with a slow link resigns whenever
  another member reaches any pool, and then announces at most one pool for 10 minutes.
- **Cost.** Such a pool may stay idle while another pool computes, however small that one is. A member whose link stays
  slow, and which alone reaches all pools, is tried as the leader again every 10 minutes.
- **Tests.** `test_a_leader_does_not_yield_to_a_bottleneck_that_reaches_one_more_pool` and
  `test_a_member_that_has_resigned_as_late_does_not_displace_its_successor`.
