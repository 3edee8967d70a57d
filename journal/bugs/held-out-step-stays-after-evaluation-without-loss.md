# `held_out_step` ignored an evaluation without a loss

- **Found by** an independent tester (a model), as a lead. It is a **regression** of [an unreleased fix](held-out-sample-without-targets-logs-zero.md).
- **Symptom.** If no held-out sample had a target, `status` kept the step and the losses of an earlier evaluation until the peer restarted.
- **Cause.** A commit counted as an evaluation only if it had a loss, while a start went by the run's schedule.
- **Fix.** Both go by the schedule.
- **Cost.** One lookup in the schedule for each commit: [0.2 µs](../cost-of-correctness-fixes.md#single-operations).
- **Test.** `test_evaluation_without_a_loss_replaces_the_previous_one`.
