# A doubt in the newer open step deadlocked the older one

- **Found by** an independent tester (a model).
- **Symptom.** With a gradient delay, the only host for two steps was killed after an outlying chunk of the newer step. A healthy host stayed idle, and nothing committed.
- **Cause.** The doubt holds both steps, and ends only with the newer one's whole result. The remaining host could compute that only after the older step had closed.
- **Fix.** If the older step is computed, and the newer has a doubt but no worker that is free and not silent, the pool reports room for one step. The mesh then closes the newer step and retracts its sums, as for any return to an older step.
- **Not done.** Narrowing the hold to one step would let the doubted host's terms in the other commit.
- **Cost.** The newer step's work in this pool is repeated. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), that was 2.7 s of work, and the older step
  finished 8 s after the kill, or 18 s after a pause.
- **Test.** `test_a_doubt_that_no_host_can_end_makes_the_pool_give_up_the_newer_step`.
