# An export got the eos_token of a source that never had a weight

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** A run trained on text, and listed chats with the weight 0. The export's `eos_token` was their end of turn, which no step had seen.
- **Cause.** The stop tokens came from every prepared source, whatever its weights.
- **Fix.** Only sources that have had a weight up to the exported step supply them. If none of those is prepared, the others still supply the separator.
- **Cost.** With all fixes together, an export of a run on chats took [1.0 CPU-seconds instead of 1.1](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats).
- **Test.** `test_source_without_a_weight_supplies_no_stop_token`.
