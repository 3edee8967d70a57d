# The wait for other members was reported as the phase `pool`

- **Found by** an independent tester (a model).
- **Symptom.** 28 s of `pool` with an idle worker, and a lost majority as `exchange`.
- **Cause.** `start` ended when the pool got its weights, which does not wait for the recovery.
- **Fix.** `start` lasts to the latest sample, one a second, at which the peer was recovering or had no voting majority.
- **Cost.** The step's work before such an outage counts as `start` too.
- **Test.** `test_wait_for_a_majority_is_the_start_phase`.
