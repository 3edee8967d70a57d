# The `rstrip` token of a `prompt` string was a target

- **Found by** an independent tester (a model). [The first fix](stripping-prompt-token-is-a-target.md) was incomplete. Not compared with 4aa466f6.
- **Symptom.** `<|assistant|>` at the end of `prompt` was a target if `completion` began with whitespace.
- **Cause.** A pair without a template bypassed the correction of the answer's start.
- **Fix.** Both paths use that correction.
- **Cost.** With all checks of chats together, `prepare` of such pairs took [6.0 CPU-seconds instead of 4.5](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_text_prompt_token_that_strips_whitespace_is_no_target`.
