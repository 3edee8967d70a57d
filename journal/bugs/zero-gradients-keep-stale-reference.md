# A host with zero gradients got the healthy host excluded

- **Found by** an independent tester (a model).
- **Symptom.** A faulty host committed steps with zero gradients until its first sample. The healthy auditor was then excluded as an outlier.
- **Cause.** Those steps changed the weights, but gave no new reference, so the healthy host was compared with its own earlier norm. Why its norm grew is
  not established. Smaller quanta do not explain it, since workers report norms in the gradient's own units. The test sets that growth directly.
- **Fix.** After training shards with only zero gradients, the earlier norms still select audits, but convict no host.
- **Cost.** That pool waits for a third host.
- **Test.** `test_norms_from_before_steps_with_zero_gradients_convict_no_host`.
