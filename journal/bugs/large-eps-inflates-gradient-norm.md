# A large `eps` inflated the gradient norm

- **Found by** an independent tester (a model).
- **Symptom:** a true norm of 2.13 was logged, and clipped, as 6.41 with `eps = 0.01` and as 33.5 with 0.1.
- **Cause:** the quantum was proportional to Adam's denominator, `eps` included. The noise was small against the
  denominator, but not against the gradient, whose norm decides the clipping.
- **Fix:** in numerics version 4 the quantum uses at most 1e-8 of `eps`.
- **Cost:** a run with a larger `eps` has as many bits a value as one with the default, and one more pass over the second
  moment in each update. Runs of versions 2 and 3 keep their checksums, and so the bug.
- **Test:** `test_large_eps_adds_no_rounding_error`.
