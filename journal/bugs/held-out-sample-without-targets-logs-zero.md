# A held-out sample without targets logged a loss of 0

- **Found by** an independent tester (a model), and reproduced with `reference` and `log`.
- **Symptom.** If a mask left no target in the `evaluation.sequences` of a source, its loss was 0, which also lowered the mean over the sources.
- **Cause.** The sum over no targets was reported as their mean.
- **Fix.** A recorded 0 is reported as no loss, and left out of the mean. Records and checksums are unchanged, so `log` also corrects stored runs.
  It covers amended sources and lengths too, which a refusal at the start would not.
- **Cost.** A sample whose loss is exactly 0 at every target is not reported either. Metrics files that are already written keep their zeros.
- **Test.** `test_held_out_sample_without_targets_has_no_loss`.
