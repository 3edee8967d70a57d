# The first step of a much larger batch has an inflated norm (open)

- **Found by** an independent tester (a model).
- **Symptom:** after an amendment from 4 to 1,024 sequences, that step's `gradient_norm` was 17% too high.
- **Cause:** a step's quantum is part of the previous state, which must not depend on a later amendment. It suits the
  previous batch size, so the rounding noise of that one step grows by the square root of the ratio.
- **Not tried yet:** workers and the optimizer lower every exponent by half the logarithm of that ratio. It changes the
  workers' messages, and needs a numerics version.
- **Test:** `test_first_step_of_a_much_larger_batch_has_an_accurate_norm`, which is expected to fail.
