# A peer told its pilots to start a weight cache, and then refused it

- **Found by** an independent tester (a model).
- **Symptom.** Just above the cap at which the weights fit, the cache was launched again every 15 s, and few steps had a running total.
- **Cause.** The host plan asked for one cache without testing that it fits.
- **Fix.** It asks only if `plan_cache` gives a plan.
- **Cost.** None.
- **Test.** `test_host_plan_has_no_cache_that_its_peer_refuses`.
