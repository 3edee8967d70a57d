# A generation prompt's token with `rstrip` was a target

- **Found by** an independent tester (a model). No regression: 4aa466f6 has it too.
- **Symptom.** `<|assistant|>` was a target if the answer began with whitespace.
- **Cause.** The token's offsets include the whitespace that it strips.
- **Fix.** Without generation tags, an answer starts after that whitespace. With them, the mask stays that of transformers.
- **Cost.** With all checks of chats together, `prepare` of such chats took [6.7 CPU-seconds instead of 4.4](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_prompt_token_that_strips_whitespace_is_no_target`.
