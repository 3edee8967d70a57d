# The gradient after a long spike had a large rounding error

- **Found by** our own measurement, and shown on the programs by an independent tester (a model).
- **Symptom:** after 200 steps at 100 times the norm, the next gradient was 33% off, against 2.6%.
- **Cause:** the quantum was divided by `clip_factor`, a prediction of how much the next gradient would be clipped. No
  prediction from the committed state can know when a spike ends.
- **Earlier attempts:** limits of 0.5, 0.9 and 0.99 on the factor's decrease. Each only moved the fault to longer spikes
  ([the tables](../numerics-version-3.md#the-quantum-after-a-gradient-spike)).
- **Fix:** numerics version 4 predicts nothing: the factor stays 1. The same spike gives 3.4%.
- **Cost,** from the same tables, in bits a value of finished sums after 500 steps: 7.96 against 7.55 with the default
  `clip_norm` and a norm of 1.8, 10.02 against 7.52 with `clip_norm = 0.25`, and 14.76 against 7.44 with 0.01. A run that
  does not clip pays nothing. Runs of versions 2 and 3 keep their checksums, and so the bug.
- **Test:** `test_long_spike_leaves_the_next_gradient_accurate[200]`.
