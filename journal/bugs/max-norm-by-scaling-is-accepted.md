# A max-norm constraint that scales rows through `.data` is accepted (open)

- **Found by** an independent tester (a model).
- **Symptom:** with `weight.data *= (0.8 / norms).clamp(max=1)` and initial rows within the bound, step 13 had loss 1.0132 instead of PyTorch's 0.9748.
- **Cause:** [the search for clamps](gradient-hook-on-a-parameter-is-dropped.md) follows a clamp's result through `copy_`, but not through `mul_`. Workers drop the write.
- **Rejected:** following it through `mul_`, which would refuse `weight.data *= mask.clamp(0, 1)`. That trains as written.
- **Test:** `test_clamp_of_a_parameter_within_its_bounds_is_refused[scaled]` is expected to fail.
