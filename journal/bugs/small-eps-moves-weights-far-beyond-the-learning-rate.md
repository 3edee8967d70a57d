# A very small `eps` moved weights far beyond the learning rate

- **Found by** an independent tester (a model).
- **Symptom:** with `eps = 1e-20`, 109 weights of distilgpt2 moved by up to 383,000 learning rates in step 1.
- **Cause:** a second moment below 2^-100 is stored as zero, while the first moment of the same gradient stays. The
  update was then m / eps.
- **Fix:** in numerics version 4, `eps` counts as at least sqrt(2^-100 / (1 - beta2)), the largest steady gradient
  whose second moment is flushed. That is 4e-15 by default, below the finest quantum.
- **Rejected:** a lower flush threshold, since results would then depend on denormal handling; and a floor of 2^-50,
  which misses a steady gradient whose contribution is flushed in every step.
- **Cost:** none. Runs of versions 2 and 3 keep their checksums, and so the bug.
- **Test:** `test_flushed_second_moment_moves_no_weight_by_more_than_the_rate`.
