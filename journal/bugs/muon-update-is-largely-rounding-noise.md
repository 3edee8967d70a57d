# Muon's default update was largely rounding noise

- **Found by** an independent tester (a model).
- **Symptom:** over 8 steps, a matrix's change differed from `torch.optim.Muon`'s by 40%, and by 88% with 16 targets a step. PyTorch's bf16 autocast differs by 5% and 12%.
- **Cause:** the quantum follows a block's root mean square, which the largest singular values dominate. The iteration raises all singular values towards 1,
  so the noise replaced the weak directions.
- **Fix:** from numerics version 6 on, Muon's default `gradient_resolution` is 1024. The errors are then 4.4% and 9.9%. A stored fingerprint omits 16, so the
  default depends on the version. The pretraining recipe and the benchmarks set 16, which had [almost the same loss](../../docs/internals/accuracy.md#muons-resolution).
  The estimates of `plan`, `doctor` and the memory budget had ignored the resolution, and now include it.
- **Cost:** six bits for each gradient value, in traffic, memory and stored gradients. A Llama of 0.24M parameters with a tied embedding had 14.3 bits a parameter instead of 7.4.
- **Tests:** `test_default_resolution_keeps_the_weak_directions`, `test_stored_run_keeps_the_default_resolution_of_its_version` and `test_finer_resolution_lengthens_the_transfers`.
