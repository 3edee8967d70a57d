# A kill for a job's memory limit counted as a worker's exceeded cap

- **Found by** an independent tester (a model).
- **Symptom:** one pilot's small job made the peer replace every worker of the pool, down to the smallest plan.
- **Cause:** `oom_kill` counts a group's processes that were killed for any limit.
- **Fix:** version 2 also needs the group's own `oom` event. Version 1 has none, so the group's peak must have reached its cap. A worker whose page cache had filled its cap can still be misjudged there.
- **Cost:** none.
- **Test:** `test_only_a_kill_for_the_own_limit_is_an_exceeded_cap`.
