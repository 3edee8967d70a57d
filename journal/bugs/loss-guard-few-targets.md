# The loss guard halted a healthy run with about one target a step

- **Found by** an independent tester (a model).
- **Symptom.** Status 2 at step 512, with a median of 2.55 against 1.18 before, while the held-out loss had fallen.
- **Cause.** The baseline is the lowest of up to 256 medians, and their noise exceeded the limit of 1 nat.
- **Fix.** The default limit is at least four standard errors of a baseline block's median. Records have no target count, so successive
  losses give the estimate. An amended `max_loss_increase`, and the limit above an untrained model's loss, are unchanged.
- **Cost.** A run whose losses have a standard deviation above about 0.8 halts only after a larger rise.
- **Test.** `tests/training/test_loss_guard.py`.
