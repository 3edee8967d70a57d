# A host with zero gradients got the healthy host excluded

- **Found by** an independent tester (a model).
- **Symptom.** A faulty host committed steps with zero gradients until its first sample. The healthy auditor was then excluded as an outlier.
- **Cause.** Those steps shrank the quanta, in which norms count, but gave no new reference. So the healthy host was far above its own earlier norm.
- **Fix.** After training shards with only zero gradients, the earlier norms still select audits, but convict no host.
- **Cost.** That pool waits for a third host.
- **Test.** `test_norms_from_before_steps_with_zero_gradients_convict_no_host`.
