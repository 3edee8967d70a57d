# A peer's workers lacked a variable that the sample does not show (partly open)

- **Found by** an independent tester (a model).
- **Symptom:** a variable changed only a gradient, or only large logits. Steps of another model committed.
- **Cause:** a worker compares a forward sample at values near 1. Only `local` made the exact comparison of environments.
- **Fix:** a peer that launches local workers makes it too.
- **Still open:** workers on other hosts have only the sample, since exact results differ between CPU types. Adding gradients to
  the sample is left to try; no finite sample covers every range of values.
- **Cost:** such a peer of a custom model starts two more processes at each start.
- **Tests:** `test_peer_refuses_a_variable_that_its_own_workers_lack`; `test_sample_shows_a_difference_in_the_gradient` is expected to fail.
