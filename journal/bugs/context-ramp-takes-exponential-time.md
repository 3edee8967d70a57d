# A ramp of context lengths took exponential time

- **Found by** an independent tester (a model).
- **Symptom.** With ten or more changes of the length, a run stalled while it read a step's tokens.
- **Cause.** Each phase asked the earlier ones twice whether a sequence was used, and so did each of those.
- **Fix.** Each phase caches its answers. The order of the sequences is unchanged.
- **Cost.** Up to 4,096 cached ranges for each phase.
- **Test.** `test_ramp_of_lengths_computes_each_rank_once`.
