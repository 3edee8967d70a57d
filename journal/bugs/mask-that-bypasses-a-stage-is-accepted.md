# A document mask that bypassed a custom model's stages was accepted

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom:** the first stage kept a mask of `ids == SEPARATOR_ID` in an object that the blocks read. The run trained with other sequences' masks, without a warning, and differed from `reference`.
- **Cause:** the check interleaves two random sequences. Neither had the separator, so both gave one mask.
- **Fix:** the first stage is also called with every id of the vocabulary. Whenever it keeps other tensors than so far, the later stages run on a fixed input, and must give the same bits.
  The garbage collector lists those tensors. Only the results decide, so a constant mask or an unused statistic is accepted. A run of an earlier numerics version gets a warning.
- **Rejected, on paper:** running the later stages without the first accepts the tester's model, whose default mask is the causal one, and refuses a shared constant table.
  Running the whole model on the vocabulary takes 50 to 300 forward passes.
- **The first version** compared only logits. Another tester (a model) showed a mask that only an auxiliary loss reads, so each stage's gradients are now compared too.
- **Open:** a bypass through a NumPy array, Python values or a write to `.data`, or from a later stage, that only rare tokens show. Untried: hashing the contents of all older tensors.
  The `list_mask` and `data_mask` cases are expected to fail.
- **Cost:** with [the test for noise](small-noise-in-a-custom-model-is-accepted.md), 15.5 s of CPU time at a first start of the example model with width 384, 6 layers, 50,257 ids and context 512, whose shard takes 2.5 s.
  The scan [has since got a limit](vocabulary-scan-delays-a-first-start.md).
- **Tests:** `test_bypass_that_only_one_token_shows_is_refused`, `test_state_without_an_effect_is_accepted`, `test_later_stages_do_not_run_for_the_whole_vocabulary`.
