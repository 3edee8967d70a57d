# Muon's clipped steps differed from PyTorch's

- **Found by** a review of loosened tests (a model).
- **Symptom:** with every step clipped, a matrix was a tenth of its update away from `torch.optim.Muon`'s after six steps. The test's bound had been raised from 6% to 20%.
- **Cause:** a direction [estimated the clipping factor](../clipped-muon-steps.md#the-direction), so that a peer could compute it before all chunks had arrived.
- **Fix:** in numerics version 6, a direction has the exact factor, and the bound is 6% again.
- **Failed attempt:** a step with `gradient_delay = 1` kept the estimate, which limits a gradient only after a clipped step. An independent tester (a model) alternated
  norms of 20 and 0.9 times `clip_norm` in a unit model. The clipped directions were 42 to 44% from PyTorch's, against 6 to 8% without the delay.
- **Cost:** the directions of a clipped step and of its successor no longer overlap with the gather, and the first clipped step computes them twice.
  `python -m benchmarks.numerics.muon --clipped --layers 6 --gather-s 4 --threads 3`, on four AVX-512 cores of a shared machine, took 3.4 to 3.5 s from the last
  chunk to the record, instead of 0.9 to 1.3 s. With 24 layers, the estimate had saved 7 s a step on 8 AVX2 cores, and 9 s on 4.
- **Tests:** `test_training_equals_that_of_pytorch`, `test_direction_has_its_clipping_factor_and_momentum_the_exact_one` and
  `test_clipped_steps_between_unclipped_ones_equal_those_of_pytorch`.
