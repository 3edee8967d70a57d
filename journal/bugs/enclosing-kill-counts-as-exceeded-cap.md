# A kill for a job's memory limit counted as a worker's exceeded cap

- **Found by** an independent tester (a model).
- **Symptom:** one pilot's small job made the peer replace every worker of the pool, down to the smallest plan.
- **Cause:** `oom_kill` counts a group's processes that were killed for any limit.
- **Fix:** version 2 also needs the group's own `oom` event. Version 1 notifies a group that reaches its limit and all its descendants, so the worker's group must have had more notifications than its parent.
- **Failed attempt:** to require only that the group's peak had reached its cap. Page cache fills that too. It remains the only test on kernels without notifications.
- **Cost:** two descriptors for each worker under version 1.
- **Tests:** `test_only_a_kill_for_the_own_limit_is_an_exceeded_cap`, and `test_kill_after_page_cache_has_filled_the_cap_is_attributed_to_its_limit`, which has real kills. It replaces an expected failure with mock files.
