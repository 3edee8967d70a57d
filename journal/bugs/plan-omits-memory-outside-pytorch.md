# A custom model's plan omitted memory outside PyTorch

- **Found by** an independent tester (a model).
- **Symptom:** workers of a stage with large NumPy arrays could be killed at an accepted cap.
- **Cause:** only PyTorch's allocator was measured.
- **Fix:** one more call of each distinct stage runs under `tracemalloc`, which counts NumPy and Python. The peak is rounded down to 8 MiB, since `torch.cond` and `scan` create up to 2 MiB of objects.
- **Failed attempt:** the growth of the peak resident size, after trimming the heap. In six starts of `examples/custom_model` at width 768, its head gave 152 to 233 MiB, against a constant 119 MiB from the allocator.
  A start would refuse the cap that the previous one had advised.
- **Open:** a compiled library's own `malloc`. `test_memory_plan_includes_a_custom_stages_native_allocations` is expected to fail.
- **Cost:** that call, up to 1.2 s for the tests' stages. A model with such arrays needs a larger cap than it was told before.
- **Test:** `test_memory_plan_includes_a_custom_stages_numpy_arrays`.
