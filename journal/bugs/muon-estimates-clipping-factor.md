# Muon's clipped steps differed from PyTorch's

- **Found by** a review of loosened tests (a model).
- **Symptom:** with every step clipped, a matrix was a tenth of its update away from `torch.optim.Muon`'s after six steps. The test's bound had been raised from 6% to 20%.
- **Cause:** a direction [estimated the clipping factor](../clipped-muon-steps.md#the-direction), so that a peer could compute it before all chunks had arrived.
- **Fix:** in numerics version 6, a direction has the exact factor, and the bound is 6% again. A step with `gradient_delay = 1` keeps the estimate: that setting
  already gives up PyTorch's steps for overlap, and the estimate cost no tokens there.
- **Cost:** without the delay, the directions of a clipped step and of its successor no longer overlap with the gather, and the first clipped step computes them twice.
  It was not measured again. The estimate had saved 7 s a step at 355M parameters on 8 AVX2 cores, and 9 s on 4.
- **Tests:** `test_training_equals_that_of_pytorch` and `test_direction_has_its_clipping_factor_and_momentum_the_exact_one`.
- **Still open:** with the delay, the estimate limits a gradient only after a clipped step. An independent tester (a model) alternated clipped and unclipped ones in a unit
  model. At norms of 20 and 0.9 times `clip_norm`, the clipped directions were 42 to 44% from PyTorch's, against 6 to 8% without the delay.
  The exact factor would remove that, at the cost above; it was not tried with the delay.
  A case of `test_clipped_steps_between_unclipped_ones_equal_those_of_pytorch` is expected to fail.
