# A stage that computes a gradient in `forward` is refused (open)

- **Found by** an independent tester (a model).
- **Symptom:** `stage 1 raised RuntimeError(...)` about a shape, for a model that plain PyTorch runs.
- **Cause:** to save memory, the measurement replaces each saved tensor with the stage's inputs.
- **Still open:** No fix was attempted, for lack of time. Keeping those tensors would raise every custom worker's memory at its start.
- **Test:** `test_stage_may_compute_a_gradient_in_its_forward_pass` is expected to fail.
