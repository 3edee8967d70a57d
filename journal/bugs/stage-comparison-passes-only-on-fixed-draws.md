# The comparison of the two engines passed only on its fixed draws

- **Found by** a model that added variants to `test_stages_match_the_torch_engine`, which changed the draws.
- **Symptom.** Some shapes exceeded the test's 5% for mixed precision, and a few its 2e-5 for fp32.
- **Cause.** The test, not the engine. With few positions, terms cancel, and bf16's error reaches 21%.
- **Fix.** `tests/support/stage_oracle.py` computes in float64, exactly or with the native engine's roundings to bf16.
  In fp32, both engines must be within 2e-5 of the exact results. A mixed result must be within 5% of the exact one,
  or else within 2% of the rounded one, which shows that bf16 causes the error.
- **Evidence.** All of 12,167 draws that favored tiny shapes pass. In 249 of them a result exceeds 5%, and those results
  differ from the rounded oracle by at most 1%. In the median draw, all results equal it to 2e-7.
- **Left.** This is no proof for every draw. fp32's largest error was 1.83e-5, and an error of fp32 can move a value across
  a tie of bf16. In 1,162 of the first 52,000 draws of `draw_case`, a mixed result exceeds 5%. It differs from the rounded oracle
  by over 0.5% in 31 and over 2% in 10, at most by 3.5%, so the 2% cannot be lower for new draws. In three of the 31 that were examined,
  noise of 2e-7 before the oracle's roundings changes the difference by several percent too.
- **Failed.** A multiple of autocast's error: it is erratic, so its thresholds were fitted to the draws.
- **Test.** Three of those shapes are fixed cases of that test.
