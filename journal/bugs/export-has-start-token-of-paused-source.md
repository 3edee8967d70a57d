# An export added a start token that only a paused source had

- **Found by** an independent tester (a model).
- **Symptom.** A run from scratch trained on text, and listed chats with the weight 0. Its exported tokenizer prepended their BOS token, which no step had seen.
- **Cause.** The prefix was looked up in the samples of all prepared sources.
- **Fix.** Only sources that have had a weight count, as for the stop tokens.
- **Cost.** None.
- **Test.** `test_source_without_a_weight_supplies_no_start_token`.
