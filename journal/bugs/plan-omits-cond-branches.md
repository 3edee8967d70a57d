# The memory plan omits the branches of `torch.cond` (open)

- **Found by** an independent tester (a model).
- **Symptom:** `plan` accepted 477 MiB, and at 577 MiB every worker exceeded its cap.
- **Cause:** the measurement counts the forward pass's saved tensors. `cond` saves its operands, and recomputes the branch in the backward pass.
- **Still open:** No fix was attempted, for lack of time. It would have to measure a backward pass.
- **Test:** `test_memory_plan_includes_the_branches_of_cond` is expected to fail.
