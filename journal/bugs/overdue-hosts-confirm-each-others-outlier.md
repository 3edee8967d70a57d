# Two overdue hosts with the same fault confirmed each other's outlier

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A lab's two hosts returned after 60 steps with one fault. Steps committed with a loss of up to 727 instead of 5.6.
- **Cause.** Every audit of an overdue host preferred a worker, also an outlier's or one that replaces missing medians.
- **Fix.** A worker comes first only if being overdue is the only reason. That repetition begins before the norms are known, so it is discarded if it agrees and another reason appears.
- **Limit.** As before, a worker may confirm an outlier once the verifier is late.
- **Cost.** Such a task is computed a third time. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), a step with a real spike and two overdue hosts took
  24.3 s instead of 8.3.
- **Test.** `test_overdue_hosts_with_one_fault_do_not_confirm_each_others_outlier`.
