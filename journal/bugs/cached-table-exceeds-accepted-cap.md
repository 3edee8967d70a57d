# A table that a custom stage caches is in no plan

- **Found by** an independent tester (a model).
- **Symptom:** with a cached table of 400 MiB, `plan` accepted 470 MiB, and the workers were killed at step 0.
- **Cause:** the plan measures calls after the first, which includes PyTorch's lazy imports and happens once in a process.
- **Undone fix:** commit 999747d4 counted the arrays that the modules and their package's globals keep. That model then got 822 MiB, and trained. Another tester (a model) found that the
  search itself killed the workers of a model with a list of 92 MiB, that a mostly untouched `np.zeros` of 2 GiB refused a stored run, and that it missed tensors from `from_numpy` and `torch.load`.
  Those models had worked, so the fix was worse than the bug.
- **Open.** Untried: measure the first call in a fresh process, and subtract that of an empty model.
- **Test:** `test_memory_plan_includes_a_table_that_a_cache_or_closure_keeps` is expected to fail.
