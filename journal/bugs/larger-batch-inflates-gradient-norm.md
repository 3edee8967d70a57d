# The first step of a much larger batch had an inflated norm

- **Found by** an independent tester (a model).
- **Symptom:** after an amendment from 4 to 1,024 sequences, that step's `gradient_norm` was 17% too high.
- **Cause:** a step's quantum is part of the previous state, which must not depend on a later amendment. It suits the
  previous batch size, so the rounding noise of that one step grew by the square root of the ratio.
- **Fix:** in numerics version 4, shards lower every exponent by half the logarithm of that ratio, and the optimizer reads
  the finished gradient accordingly. The shift travels in `ShardSettings`.
- **Still open:** the noise follows Adam's denominator. A gradient that is pure sampling noise shrinks 16 times with that
  amendment, and its norm is 29% too high until the second moment has followed. The update's error is the usual one.
  Lowering the exponents by the whole logarithm would cure only the first of those steps. Subtracting the noise needs
  each shard's rounding variance, which depends on its values, and which no sum carries.
- **Cost:** that step has the bits of the following ones. Runs of versions 2 and 3 keep the bug with their checksums.
- **Tests:** `tests/training/test_batch_growth.py`, and `test_first_step_of_a_much_larger_batch_has_the_noise_of_the_next`.
  `test_norm_of_a_much_smaller_gradient_is_accurate` is expected to fail.
