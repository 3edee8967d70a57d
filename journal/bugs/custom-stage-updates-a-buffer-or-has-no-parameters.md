# A stage that updated a buffer passed the check, and a fixed embedding was refused

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A router's bias moved by 1e-4 a call, and the checksums differed from the reference's from step 3 | The check compared only results, within a tolerance | It repeats a call, and refuses a buffer, tensor or number that the second call changes. A cache that the first call fills is allowed |
| A first stage without parameters was refused | Its output has no graph to differentiate | Its gradients are zero |

- **Cost.** One more forward pass at a first start. A counter that only serves logging is refused too.
- **Tests.** `test_custom_stages.py`: the models `slow_buffer`, `slow_number`, `cache_and_statistics` and `fixed_embedding`.
