# `plan` assumed that the all-reduce overlaps the backward pass

- **Found by** our own reading, after the fix that makes a pool deliver its sums together.
- **Symptom:** where compute hid the links, `plan` left the all-reduce out of a step: 6.7 s with 16 labs at 1 Gbit/s.
- **Cause:** the model had one term for all gradient traffic, beside the backward pass.
- **Fix:** the all-reduce among the awaited labs is a third term. For four labs of 16 cores, `plan` gives 24.7 s at 1 Gbit/s
  and 43.0 s at 300 Mbit/s with faults, and `--simulate 6` means of 18.1 and 35.4 s. No mesh of real machines was measured.
- **Not changed:** the leader's estimate, which only chooses the labs that compute, still assumes the overlap.
- **Test:** `test_all_reduce_follows_the_backward_pass`.
