# A worker's sample exceeded the accepted cap

- **Found by** an independent tester (a model).
- **Symptom:** with explicit attention in mixed precision, no worker started at the smallest accepted cap.
  Under `rlimit`, the failed allocation was reported as another function.
- **Cause:** the sample of each stage runs in fp32, but the plan counted bf16 activations.
- **Fix:** from numerics version 4, the plan also covers the saved tensors in fp32.
- **Rejected:** a sample in bf16, whose kernels differ between CPU types by more than the differences that it must detect.
- **Cost:** a mixed run with large activations needs a higher cap: 1406 MiB instead of 943 MiB in this case.
- **Test:** `test_mixed_run_plans_for_the_activations_of_its_fp32_sample`.
