# Each overdue audit behind a slow link stalled its step

- **Found by** an independent tester (a model), as part of [the waits for audits](step-waits-for-sample-on-frozen-host.md).
- **Symptom.** If the only other host had a slow link, one step in every turn waited until that host had all weights: 13 to 34 s
  for a tiny model at 3 Mbit/s, and over 20 minutes for the 355M model at 4 Mbit/s.
- **Cause.** An audit lived only within its step, and needed that step's weights.
- **Fix.** The peer keeps a copy of one step's weights, and the slow host repeats the task across steps. Steps wait once a host's
  latest confirmed sample is 8 turns old. That count rests on the saved step of its last audit, so no death or restart resets it.
- **Failed attempts.** Waiving the audit let a faulty host commit wrong steps without limit. Repeating one agreed task in later
  turns ended the waits, but [did the same](known-answer-hides-a-fault-for-good.md) for a fault on other inputs.
- **Not built.** Weights from a seed would need no transfer, but their gradients may round to zero, which would confirm any host.
- **Cost.** The bound on a faulty host is 8 turns instead of one. The peer holds another copy of the weights during each audit.
  `hosts.json` and the pool's protocol are unchanged.
- **Still open.** Steps wait for the slow link, and `status` says so, for an outlier, a suspect, or a sample that is 8 turns old.
  The bound must cover two transfers, so the wait recurs if one takes over about 4 turns. If that host's workers die sooner than a
  transfer ends, it has no limit. Only that host can check the sums, and only with recent weights, so a bound on wrong steps and steps
  that never wait exclude each other. `test_no_step_waits_for_a_sample_if_all_other_hosts_have_slow_links` is expected to fail.
- **Tests.** `tests/pool/test_background_audits.py`. Its test of the wait has a link that is 1,000 times slower, and replaces
  one with a factor of 50 that required the wait in the first turn. The test of a bounded wait covers 8 steps, which are within the 8 turns.
