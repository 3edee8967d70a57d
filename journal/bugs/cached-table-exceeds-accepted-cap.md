# A table that a custom stage caches was in no plan

- **Found by** an independent tester (a model).
- **Symptom:** with a cached table of 400 MiB, `plan` accepted 470 MiB, and the workers were killed at step 0.
- **Cause:** the plan measures calls after the first, which includes PyTorch's lazy imports and happens once in a process.
- **Undone fix:** commit 999747d4 counted the arrays that the modules and their package's globals keep. That model then got 822 MiB, and trained. Another tester (a model) found that the
  search itself killed the workers of a model with a list of 92 MiB, that a mostly untouched `np.zeros` of 2 GiB refused a stored run, and that it missed tensors from `from_numpy` and `torch.load`.
  Those models had worked, so the fix was worse than the bug.
- **Fix:** a process's first engine for a model measures how much its resident heap has grown over the import, the factory and the test calls, after a trim. What exceeds the allowances, 240 MiB in all,
  is added in units of 32 MiB. Workers measure nothing, and untouched pages and mapped files do not count. The example model keeps 71 to 92 MiB at five sizes, so its plan is unchanged.
  Four models with a table of 400 MiB now get 743 MiB and train; the model with the list keeps its 470 MiB.
- **Rejected:** a fresh process for the measurement took 8 s for each engine.
- **Open:** a program of the Python API that has already imported or called the model hides those tables, as before. `test_memory_plan_includes_a_table_that_the_caller_has_filled` is expected to fail.
- **Cost:** two garbage collections, about 0.35 s. A size within about 1 MiB of a unit's end can give two starts different smallest caps.
- **Tests:** `test_memory_plan_includes_a_table_that_a_cache_or_closure_keeps`, whose table is now written, and `test_untouched_table_is_not_in_the_memory_plan`.
