# Parameters from overlapping slices of a NumPy array trained independently

- **Found** as a regression of [the check's private copy](check-overwrites-a-pretrained-table.md).
- **Symptom.** The check accepted two parameters, or a parameter and a buffer, from `torch.from_numpy` of overlapping slices. In `nn.Sequential` they share values; in the run they did not.
- **Cause.** Each such tensor has its own storage, so each got its own copy before the check searched for shared memory.
- **Fix.** Before the copy, tensors whose address ranges intersect are compared with `np.shares_memory`, which is exact for interleaved columns. A run of an earlier numerics version gets a warning.
- **Rejected, on paper.** Comparing plain attributes too: until its first call, `nn.utils.spectral_norm` keeps one that shares its parameter's memory.
  So an attribute that is no buffer, and that overlaps a parameter through NumPy, is still accepted.
- **Cost.** At a first start, 0.3 s for 20,000 separate parameters, and 0.5 s for 1,000 columns of one table, which is quadratic. One run each.
- **Tests.** `test_parameters_from_overlapping_slices_of_an_array_are_refused` and `test_adjacent_or_interleaved_slices_of_an_array_are_accepted`.
  `test_attribute_that_overlaps_a_parameter_through_numpy_is_refused` is expected to fail.
