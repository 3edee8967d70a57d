# A stage that computes a gradient in `forward` is refused

- **Found by** an independent tester (a model).
- **Symptom:** `stage 1 raised RuntimeError(...)` about a shape, for a model that plain PyTorch runs.
- **Cause:** to save memory, the measurement replaced each saved tensor with the stage's inputs.
- **Fix:** if the forward pass reads a saved tensor, the measurement is repeated and keeps them. `torch.func.grad` stays refused, since PyTorch
  does not support it with the hooks that measure.
- **Cost:** measuring such a stage takes the memory of its activations.
- **Test:** `test_stage_may_compute_a_gradient_in_its_forward_pass`.
