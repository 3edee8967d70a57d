# Each overdue audit behind a slow link stalled its step

- **Found by** an independent tester (a model), as part of [the waits for audits](step-waits-for-sample-on-frozen-host.md).
- **Symptom.** If the only other host had a slow link, one step in every turn waited until that host had all weights: 13 to 34 s
  for a tiny model at 3 Mbit/s, and over 20 minutes for the 355M model at 4 Mbit/s.
- **Cause.** An audit lived only within its step, and needed that step's weights.
- **Fix.** The peer keeps a copy of one step's weights, and the slow host repeats the task across steps. The agreed result then
  is a known answer, which the overdue worker recomputes in each later turn without the slow link. Steps wait once a host has had no audit
  for 8 turns. That count rests on the saved step of its last audit, so no death or restart resets it.
- **Failed attempts.** Waiving the audit let a faulty host commit wrong steps without limit. Running every sample in the
  background, without the known answer, made the bound two transfers: a host that became faulty at step 30 was still unnoticed
  at step 300, with turns of 20 steps. Now it is found at about step 180.
- **Not built.** Weights from a seed would need no transfer, but their gradients may round to zero, which would confirm any host.
- **Cost.** The bound on a faulty host is up to 16 turns instead of one while the first sample is in transfer, and later turns
  check one input only. The peer holds another copy of the weights. The overdue worker misses about a task in each turn, and fetches whole weights twice.
  `hosts.json` and the pool's protocol are unchanged.
- **What remains.** Steps wait for the slow link, and `status` says so, where no right answer is possible without it: for an outlier or a
  suspect, and for a first sample that outlasts 8 turns. If that host's workers die sooner than a transfer ends, the wait has no limit.
- **The tester's scripts.** One has a true outlier at step 225, whose audit must wait, so an adapted copy exempts that step only. The other
  looks for a text that `status` no longer has, so its copy looks for the present one.
- **Tests.** `tests/pool/test_background_audits.py`. Its test of the wait has a link that is 1,000 times slower, and replaces
  one with a factor of 50 that required the wait in the first turn. The test of a bounded wait covers 8 steps, which are within the 8 turns.
