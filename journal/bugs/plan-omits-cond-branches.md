# The memory plan omits the branches of `torch.cond`

- **Found by** an independent tester (a model).
- **Symptom:** `plan` accepted 477 MiB, and at 577 MiB every worker exceeded its cap.
- **Cause:** the measurement counts the forward pass's saved tensors. `cond` saves its operands, and recomputes the branch in the backward pass.
- **Fix:** the plan uses [the measured peak of a forward and a backward pass](../custom-model-caps.md).
- **Test:** `test_smallest_accepted_cap_holds_the_branch_of_a_conditional_operator`.
