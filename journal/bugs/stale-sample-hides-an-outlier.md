# A stale sample hid an outlier

- **Found by** an independent tester (a model), in [an unreleased fix](slow-verifier-keeps-a-lab-without-shards.md).
- **Symptom.** A lab's first audit outlasted its step, and the true norms then fell. For 16 steps, wrong norms close to the audited ones needed no audit.
- **Cause.** A pool without shards saw nothing of the steps in between, so it could not tell that case from a healthy one.
- **Fix.** The peer passes each commit to its pool. The sample counts only if neither the loss nor the gradient norm has halved from its step
  to the latest of the three steps before the assignment. Without such a commit, the assignment waits for its own audit.
- **Limit.** The batch's norm stands for the shards'. Those would have to fall over 8-fold while it and the loss both keep half their size. Other labs'
  medians would be exact, but need a field in the heartbeat.
- **Cost.** While the norms fall quickly, a lab with a slow verifier returns later; not measured.
- **Test.** `test_a_cancelled_steps_audit_confirms_no_other_norms_and_no_much_later_step`, `test_every_pool_learns_the_norms_of_each_commit`.
