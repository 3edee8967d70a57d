# With a gradient delay, a slower worker on the peer's machine was never sampled

- **Found by** a model's reading of [an unreleased fix](peer-machine-samples-itself.md), and shown in the simulator.
- **Symptom.** Of two local workers, one was 1.3 times slower. All 10 samples of 30 steps took the other one, so a fault in the slower process could commit without limit.
- **Cause.** That machine has only overdue audits, and the first attempt that began got the audit. With two open steps, the slower worker was still computing the older one.
- **Fix.** While a task is queued, the choice waits for the machine's least recently confirmed worker.
- **Cost.** That audit can begin as late as the step's last attempt. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), the mean step took 23.1 s instead
  of 23.3, with as many audits.
- **Test.** `test_a_worker_whose_attempts_begin_last_has_its_turn`.
