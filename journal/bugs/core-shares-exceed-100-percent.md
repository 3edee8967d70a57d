# The shares of core time exceeded 100%

- **Found by** an independent tester (a model).
- **Symptom.** With short-lived workers, `report` showed 9% useful and 199% transfer time.
- **Cause.** A worker's start-up counted as transfer time, but its cores counted as held only from its connection.
- **Fix.** The part of a start-up that preceded its CPU set's first connection counts as held. The held cores are
  also sampled when a worker connects or disconnects.
- **Cost.** None.
- **Test.** `test_start_up_before_a_cpu_set_is_held_counts_as_held_time`.
