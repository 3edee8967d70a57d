# One small gradient spoiled Muon's clipped steps with the gradient delay

- **Found by** an independent tester (a model), as a lead: one gradient near zero raises `clip_factor` for about 200 steps. It was never released.
- **Symptom:** with Muon, `gradient_delay = 1` and every step clipped 20-fold, one gradient of 1/20,000 of the usual norm left the next 49 directions
  43% away from `torch.optim.Muon`'s, instead of 4.6%. The momentum was right.
- **Cause:** a direction takes a `clip_factor` below 1 to mean that the previous step was clipped. In numerics version 6 a drop of the norm raises that
  factor above 1, from where it fell by only 5% a step. So the directions weighted an almost unclipped gradient against a clipped momentum.
- **Fix:** a clipped step of Muon stores a raised factor with a negative sign. Version 6 has since [dropped the estimate](muon-estimates-clipping-factor.md), so that sign only keeps a peer from computing directions twice.
- **Failed attempt:** a clipped step ended the raised factor. Another tester (a model) alternated clipped and small gradients, so that each small one
  was [a first step of a drop](larger-batch-inflates-gradient-norm.md) again. At resolution 16, 9 of 15 logged a norm 1.7 to 2.5 times too high.
- **No bug elsewhere:** AdamW, and Muon without the delay, only get finer quanta. After a gradient of 1e-7 of the usual norm, the factor stayed
  above 1 for 217 steps, and AdamW's weights were 0.7% of their change away from PyTorch's, against 1.8% without that gradient. That costs up to 16 bits a value.
- **Cost:** those bits, also for Muon.
- **Test:** `test_clipped_steps_after_one_small_gradient_equal_those_of_pytorch`, `test_small_gradients_between_clipped_steps_have_their_norm`.
