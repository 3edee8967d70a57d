# The only fast link can get its chunks two steps late

- **Found by** a review of loosened tests (a model): the test's three steps had become six.
- **Symptom:** of four simulated labs, one has a link five times as fast. It owns all chunks from step 3 if it is the first or second member, from step 4
  if the third, and from step 5 if the fourth. Until then a step takes 33 s instead of 27.
- **Cause:** the others limit its measured rate until the leader probes it alone. After its first step, the leader probes one lab a step.
- **Still open:** it costs only time, and a change of the probes was not tried.
- **Test:** `test_the_only_fast_link_is_measured_up_to_the_sum_of_the_others` bounds each case, and the third member at step 3 is expected to fail.
