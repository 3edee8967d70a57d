# A ramp of weights starved a small source

- **Found by** an independent tester (a model).
- **Symptom.** With a new mixture at each of 20 steps, a source with a constant share of 0.38 sequences a step got none, instead of 7 or 8.
- **Cause.** Each new mixture or context length began its draws at 0, and so rounded in the same direction again.
- **Fix.** In numerics version 6, each source keeps the difference between its share and its count, also while it is paused. These differences shift the
  rounding at each node of the next mixture's tree. Any draw is still found without the earlier ones. Earlier versions keep their draws.
- **Failed attempt.** The first fix divided the remainders of paused sources among the others by weight. Another tester (a model) replaced the one small source in each
  amendment, and the large one gained 0.43 sequences each time. The active sources now share them equally.
- **Still open.** In 120 random runs of up to 30 sources, with new weights at every step and up to 60% of the sources paused, the largest difference was 1.24 sequences.
  No rule keeps it below 2 for every list: give n sources equal weights, and after each draw pause the source that got it. The last one is then
  1/n + ... + 1/2 behind, which exceeds 2 from n = 11.
- **Cost.** A step's position after 200 amendments took 0.10 s, as before.
- **Tests.** `test_sources_keep_their_shares_across_amendments`, `test_numerics_version_5_discards_the_remainders_at_an_amendment`.
  `test_source_keeps_its_share_if_each_drawn_source_is_paused` is expected to fail.
