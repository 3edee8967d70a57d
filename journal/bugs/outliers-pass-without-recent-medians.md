# Outliers passed if a pool had no medians, or old ones

- **Found by** an independent tester (a model). The first step was a documented exception.
- **Symptom.** After 150 steps without shards, a lab accepted 100 times the previous step's loss. In the first step after a start, two faulty hosts of three set the median, also for later steps.
- **Cause.** The last delivered step counted as the previous one, however old, and whatever its batch and model. A peer's first step was exempt from the audit that replaces a missing reference.
- **Fix.** Medians count for two steps, with the same batch and model, and only if their assignment had all chunks and a gradient. Without any, the tasks with the largest loss and gradient are audited, in the first step too.
- **Cost.** Such a step streams nothing, and waits for one or two audits. In the pool simulator, a first step of 8 to 9 s takes 11 to 14 s if attempts can have 8 threads, and 25 to 33 s with one. That also applies to each probe of a lab without shards, which [could then never return](slow-verifier-keeps-a-lab-without-shards.md).
- **Test.** `test_medians_of_an_old_step_or_of_other_settings_are_no_reference`, `test_two_faulty_hosts_of_three_do_not_set_the_median_of_the_first_step`.
  Tests that time a first step, gate its stream or count its audits now give their pool earlier medians (`tests/support/norm_history.py`), and keep their limits.
