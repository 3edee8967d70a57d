# `export` wrote weights that were not finite

- **Found by** an independent tester (a model).
- **Symptom:** after an update had overflowed, `export` wrote NaN weights with status 0.
- **Cause:** only the next step's gradient reveals such weights, and `export` did not check them.
- **Fix:** `export` refuses them, and names the tensor and the step.
- **Cost:** one more pass over the weights: [0.19 CPU-seconds](../cost-of-correctness-fixes.md#single-operations) at 355M parameters.
- **Test:** `test_weights_that_are_not_finite_are_refused`.
