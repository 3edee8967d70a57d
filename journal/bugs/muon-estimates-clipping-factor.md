# Muon's clipped steps differed from PyTorch's

- **Found by** a review of loosened tests (a model).
- **Symptom:** with every step clipped, a matrix was a tenth of its update away from `torch.optim.Muon`'s after six steps. The test's bound had been raised from 6% to 20%.
- **Cause:** a direction [estimated the clipping factor](../clipped-muon-steps.md#the-direction), so that a peer could compute it before all chunks had arrived.
- **Fix:** in numerics version 6, a direction has the exact factor, and the bound is 6% again. A step with `gradient_delay = 1` keeps the estimate: that setting
  already gives up PyTorch's steps for overlap, and the estimate cost no tokens there.
- **Cost:** without the delay, the directions of a clipped step and of its successor no longer overlap with the gather, and the first clipped step computes them twice.
  It was not measured again. The estimate had saved 7 s a step at 355M parameters on 8 AVX2 cores, and 9 s on 4.
- **Tests:** `test_training_equals_that_of_pytorch` and `test_direction_has_its_clipping_factor_and_momentum_the_exact_one`.
