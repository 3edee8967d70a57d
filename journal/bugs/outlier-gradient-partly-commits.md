# The first chunks of an outlying gradient committed

- **Found by** an independent tester (a model).
- **Symptom.** A gradient of 20 times the median norm convicted its host, yet the step differed from the reference. A held-out task beside the only training task hid an outlier altogether.
- **Cause.** Totals left the pool chunk by chunk, until the norm so far passed the previous step's whole norm. The mesh could not take a sum back. A task with a zero gradient counted as a second sample for the median.
- **Fix.** The pool holds an assignment's totals until all are complete, and then compares whole norms, by shard. The median machine's norm is the reference if it is lower, so a host that runs most tasks cannot hide. Any evidence up to that moment covers every chunk.
- **Not built.** A threshold for each chunk would keep the overlap, but misses a fault that begins in mid-pass, and every verdict that comes later.
- **Follow-up.** With the all-reduce in one burst at a step's end, a left-out lab found its link backlogged at every probe, skipped it, and never got shards again. A probe now waits for the queues to drain, and one whose sums nobody needs is no measure of the link. `tests/mesh/test_slow_labs.py` shows both, since its model of a pool now delivers like the real one.
- **Cost.** The all-reduce no longer overlaps the backward pass. In `burstmesh plan --simulate` with 355M parameters, 64 sequences, 4 labs of 2 hosts of 8 cores and 100 ms, the mean of six steps rose from 14.5 to 17.7 s at 1,000 Mbit/s. At 200 Mbit/s it was 48.8 s before and 49.2 s after. The roofline still assumes the overlap.
- **Test.** `test_no_chunk_of_a_gradient_with_20_times_the_median_norm_is_delivered`, `test_a_task_without_a_gradient_does_not_hide_the_outlier_of_the_only_other`. Tests that used the first delivered sum as a trigger now use the first held total.
