# `plan` refused a valid custom model at random

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom:** 2 of 5 runs of `burstmesh plan` ended with `OrderedDict mutated during iteration`, and blamed the factory.
- **Cause:** each thread of the speed measurement created its own engine, which adds and removes a process-wide hook of PyTorch.
  The threads also restored each other's backend of `torch.compile`, and could leave it changed.
- **Fix:** the engines are created, and the backend is set, before the threads start.
- **Cost:** the engines are created in turn, but no longer measure their memory. Each takes [13 ms](../cost-of-correctness-fixes.md#single-operations) for examples/custom_model.
- **Tests:** the two `speed_measurement` tests of tests/model/test_custom_shared_tensors.py.
