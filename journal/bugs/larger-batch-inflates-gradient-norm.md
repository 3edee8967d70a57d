# The first step of a much larger batch had an inflated norm

- **Found by** an independent tester (a model).
- **Symptom:** after an amendment from 4 to 1,024 sequences, that step's `gradient_norm` was 17% too high.
- **Cause:** a step's quantum is part of the previous state, which must not depend on a later amendment. It suits the
  previous batch size, so the rounding noise of that one step grew by the square root of the ratio.
- **Fix:** in numerics version 4, shards lower every exponent by half the logarithm of that ratio, and the optimizer reads
  the finished gradient accordingly. The shift travels in `ShardSettings`.
- **Still open:** the noise follows Adam's denominator. A gradient that is pure sampling noise shrinks 16 times with that
  amendment, and its norm is 29% too high until the second moment has followed. The update's error is the usual one.
  Three facts keep it open:
  1. The norm sets the clipping factor, and the quantum sets the rounding. Changing either changes the checksums of existing configs.
     That also rules out lowering the exponents further, which would cure only the first of those steps.
  2. No function of the sums gives the exact norm. A gradient and its own rounded form have equal terms in every shard, while
     their norms differ 2.8 times (`test_gradients_of_different_norms_can_have_equal_terms`). Subtracting the usual variance, a sixth of
     a squared quantum for each shard, is right only for dense terms above one quantum. It would report 0 for a gradient that few shards carry.
  3. Each shard could send its squared rounding error with every chunk. By 1, that could correct only the logged number, which would
     then not be the one that was compared with `clip_norm`. This is possible, and was not built: it adds work to every term of every step.

  So `gradient_norm` stays the norm of the gradient that is applied. The noise is inversely proportional to `optimizer.gradient_resolution`.
- **Cost:** that step has the bits of the following ones. Runs of versions 2 and 3 keep the bug with their checksums.
- **Tests:** `tests/training/test_batch_growth.py`, and `test_first_step_of_a_much_larger_batch_has_the_noise_of_the_next`.
  `test_norm_of_a_much_smaller_gradient_is_accurate` is expected to fail.
