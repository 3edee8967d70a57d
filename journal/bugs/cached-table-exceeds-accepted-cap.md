# A table that a custom stage cached was in no plan

- **Found by** an independent tester (a model).
- **Symptom:** with a cached table of 400 MiB, `plan` accepted 470 MiB, and the workers were killed at step 0.
- **Cause:** the plan measures calls after the first, which includes PyTorch's lazy imports and happens once in a process.
- **Fix:** after those calls, the plan counts the arrays that the modules and their package's globals keep, also in containers and `functools` caches.
  That model now gets 822 MiB, and trains. Up to 70 MiB are within the earlier allowance, so other models' caps are unchanged.
- **Open:** an array that only a closure, a class or another object keeps is still missed. Following every reference would reach the process's own
  arrays, for example through a logger, and refuse caps that work. `test_memory_plan_includes_a_table_that_a_closure_keeps` is expected to fail.
- **Cost:** not measured.
- **Test:** `test_memory_plan_includes_a_table_that_the_first_call_caches`.
