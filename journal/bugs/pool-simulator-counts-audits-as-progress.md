# Three checks had become weaker, and the pool's simulator never rebooted a host

- **Found by** a code reader (a model).
- **Symptom and cause.**
  1. The pool's simulator counted audit results as progress, so an endless loop of audits passed.
  2. Once pools held their totals, `test_a_peer_that_corrupts_received_sums_finds_itself_faulty` would have passed with a corrupt total.
  3. `tests/mesh/test_slow_labs.py` allowed a repeat in any one noisy step, after its noise was drawn differently. Only step 1 of seed 0 has one, and commit ce3ffbc repeats that step too with this noise.
- **Fix.** Only bytes of sums are progress. Machines reboot in some seeds with a miscomputing machine. The second test checks the held totals. The third allows no repeat except in that step, and has a further seed.
- **Test.** `test_simulator_finds_a_pool_that_repeats_audits_without_end`, `test_no_doubted_sum_is_delivered_while_hosts_reboot`.
