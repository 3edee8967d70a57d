# Healthy clones waited for another host without limit

- **Found by** an independent tester (a model).
- **Symptom.** One of three clones was excluded while the pool had a further host. That host left, the peer restarted, and no step committed.
- **Cause.** The clones' common failure domain was not exempt, and that test preceded the one for their CPU sets.
- **Fix.** A clone that was in the pool at the verdict is exempt by its CPU set.
- **Cost.** None.
- **Test.** `test_clones_that_were_in_the_pool_at_a_verdict_continue_without_its_other_host`.
