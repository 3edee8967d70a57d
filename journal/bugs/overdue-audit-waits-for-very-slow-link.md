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
- **Tests.** `tests/pool/test_background_audits.py`. Its test of the wait has a link that is 1,000 times slower, and replaces
  one with a factor of 50 that required the wait in the first turn.

## The waits that remain

Only the slow host can check the sums of the other one, and only with the weights of their step. Let T be the time for one transfer of them.

| Wait | Why a right answer needs it |
|---|---|
| An outlier or a suspect: T | A wrong outlier must not commit, no host may confirm itself, and the step's weights do not exist earlier. A healthy run has outliers too: the tester's has one in step 225 |
| A sample that is 8 turns old: up to T | A fault may begin just after sample s. The link carries the weights of s, and then those of a later step, so nothing shows that fault for 2T. If the bound's steps take less, a step must wait or exceed it |

In the tester's case T is about 18 s and the bound's 160 steps take about 13 s. Two of those steps wait, for 7 to 14 s each. Commit ce3ffbc
documented that no step waits for a sample here, and had no bound. The two exclude each other, and the bound is kept.
`test_no_step_waits_for_a_sample_if_all_other_hosts_have_slow_links` requires the opposite of the bound's test in the same pool, and is expected to fail. The waits are pinned by
`test_a_step_waits_for_a_sample_behind_a_slow_link_exactly_while_the_bound_requires_it`.

Not built: never waiting while a background audit advances, which lets any number of wrong steps commit within 2T, and a run end before the mismatch.
Spreading the wait over all steps would only hide it. [The waits that nothing required](audit-waits-longer-than-its-transfer.md) are removed.
