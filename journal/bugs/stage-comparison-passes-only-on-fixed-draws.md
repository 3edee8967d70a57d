# The comparison of the two engines passed only on its fixed draws

- **Found by** a model that added variants to `test_stages_match_the_torch_engine`, which changed the draws.
- **Symptom.** Some shapes exceeded the test's 5% for mixed precision.
- **Cause.** The test, not the engine. With few positions, terms cancel, and bf16's error is large. Of 10,346
  draws that favored tiny shapes, the native engine exceeded 5% in 52, and PyTorch's autocast in 72.
- **Fix.** The limit stays 5% for each result that autocast keeps within 2.5% in all of 256 sets of roundings. For
  the others it is three times autocast's largest error in 16 sets. In those 52 draws the ratio was 0.35 to 2.01.
- **Left.** In 3 of 12,228 further tiny draws, fp32 exceeded its limit of 2e-5 by up to 1.42 times. A change of the
  last bit of the vectors moved the torch engine's own result by 0.74 to 1.12 times that limit.
- **Failed.** Granting the allowance only where autocast exceeds 5%: the native engine then had 5.2% in one shape, which is now
  a fixed case. Hypothesis drew it only in some runs, since it also draws constants of the imported modules, so the test has its own seeds.
- **Rejected.** One run of autocast as the bound: its error was up to five times smaller by chance.
- **Test.** Two of those shapes are explicit examples of that test.
