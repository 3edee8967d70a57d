# The smallest budget omitted a step's tokens and a custom model's first start

- **Found by** independent testers (models).
- **Symptom:** in the smallest accepted budget, the kernel killed a peer with 20,480 sequences of 4,096 tokens, and the first start of a custom model with 105M parameters.
- **Cause:** the estimate had no term for either, and three processes built the custom model at once.
- **Fix:** it counts eight copies of the largest step's tokens, and ten with the delay. A first start needs about 20 bytes a parameter and the activations of plain PyTorch. The probes run in turn.
- **Cost:** the smallest budget grows by 84 MB for the recipe's batch, and from 536 to 3,126 MiB for that large one. A custom model's first start waits for one more process:
  [17.2 s instead of 11.9](../cost-of-correctness-fixes.md#commands-and-starts) for examples/custom_model.
- **Tests:** `test_the_smallest_budget_covers_the_tokens_of_a_step`, `test_the_smallest_budget_covers_the_first_start_of_a_custom_model`, `test_one_process_at_a_time_builds_a_whole_custom_model`.
