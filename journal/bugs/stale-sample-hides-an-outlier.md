# A stale sample hid an outlier

- **Found by** an independent tester (a model), in [an unreleased fix](slow-verifier-keeps-a-lab-without-shards.md).
- **Symptom.** A lab's first audit outlasted its step, and the true norms then fell. For 16 steps, wrong norms close to the audited ones needed no audit.
- **Cause.** A pool without shards saw nothing of the steps in between, so it could not tell that case from a healthy one.
- **Fix.** No audit of another step counts. Heartbeats carry each pool's medians, and an assignment without own medians is tested against
  the other labs' of this or the last two steps. Without any, it waits for its own audit. A lab that ends the step first has medians, so no lab stays without shards.
- **Failed attempt.** The sample counted while the committed loss and gradient norm had not halved. The shards' norms can fall without either.
- **Cost.** Two entries of under 40 bytes in each heartbeat. A lab with a slow verifier now delivers its first probe, instead of its second to fourth.
- **Test.** `test_a_cancelled_steps_audit_confirms_no_later_outlier`, `test_only_comparable_medians_of_other_labs_replace_an_audit`,
  `test_every_pool_learns_the_medians_of_other_labs`.
