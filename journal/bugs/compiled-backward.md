# A compiled function in a backward pass gave other checksums

- **Found by** an independent tester (a model).
- **Symptom:** a mesh and its reference run differed if an `autograd.Function` called a compiled function in `backward`.
- **Cause:** only forward passes suppressed the compiler. Its static and dynamic kernels have different bits,
  and a process's earlier calls select between them.
- **Fix:** from numerics version 4, every backward pass of a custom model uses the `eager` backend too.
- **Cost:** such a function loses the compiler's speed.
- **Test:** `test_compiled_function_in_a_backward_pass_runs_eagerly`.
