# The exact comparison of custom models refused valid ones

- **Found by** an independent tester (a model).
- **Symptom:** three refusals that commit ce3ffbc lacks: a stage with a `torch.jit.script` function, a helper that `forward` loads
  into a global, and `api.export_model` under `torch.no_grad()`.
- **Cause:** the digests depended on the process's past. TorchScript's optimizer replaces the backward graph after the first
  call, a loaded helper was visible only after a call, and the digest inherited the caller's autograd mode.
- **Fix:** from numerics version 4, every call of a stage turns that optimizer off. The fingerprint follows one call of each distinct
  stage. Digests and samples enable autograd.
- **Cost:** the fingerprint takes up to one forward pass, and scripted functions are not fused.
- **Tests:** `test_earlier_calls_change_neither_function_nor_fingerprint`, `test_digest_of_the_function_ignores_the_callers_modes`.
