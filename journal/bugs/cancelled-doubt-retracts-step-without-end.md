# A cancelled probe or a slow audit retracted one step without end

- **Found by** an independent tester (a model).
- **Symptom.** A healthy lab retracted one step up to 46 times, each time when the others had completed it.
- **Cause.** Closing a step with an undecided outlier retracts what the pool has delivered. But the peer had only buffered those sums, so it had no hold under which the doubt could be decided.
- **Fix.** An accusation starts an epoch only if a sum of this lab has entered the current one. Otherwise the peer drops its buffered sums, and computes them again if the step is still open.
  If an earlier epoch had its sums, `hosts.json` still records the step, and a proposed step is still logged.
- **Cost.** None.
- **Test.** `test_an_accusation_drops_the_sums_that_have_not_left_without_a_new_epoch`.
