# The checksum of a wide sum hid a wrong addition

- **Found by** a developer (a model), by reading the code. It was not reproduced on real processes.
- **Symptom:** if a machine added [wide sums](../../docs/internals/numerics.md#wide-sums) wrongly, the result still had the expected linear checksum,
  so a worker or a chunk's owner accepted it. Only steps with a value of at least 2^(48 - log2(N)) quanta have such sums.
- **Cause:** the checksum of the dropped digits was computed as that of the terms minus that of the result. It therefore absorbed any error of the result.
- **Fix:** it is computed from the dropped blocks themselves. A correct addition gives the same bytes as before.
- **Cost:** none: adding two wide sums of 4,096 values takes [117 µs instead of 156](../cost-of-correctness-fixes.md#single-operations). The kept digits are no longer read for their
  checksums.
- **Test:** `test_checksum_detects_a_wrong_addition_of_wide_sums` in `tests/training/test_wide_sums.py`.
