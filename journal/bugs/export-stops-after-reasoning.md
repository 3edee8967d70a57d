# An export stopped at the end of its reasoning

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** With gpt-oss's layout, one record that ended with a user's message, or a second source without reasoning, made `<|end|>` a stop token.
- **Cause.** A token within answers stayed a stop token if it ended any conversation's last answer, which need not be its last message. Each part decided that alone.
- **Fix.** Parts record the special tokens within answers, and those that end a last message. An export omits the first kind unless it is also of the second,
  over all parts and sources.
- **Cost.** With all fixes together, an export of a run on chats took [1.0 CPU-seconds instead of 1.1](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats). `prepare`
  records those tokens as a part of [its checks of chats](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_token_that_also_ends_the_reasoning_is_no_stop_token`, `test_end_of_the_reasoning_is_no_stop_token_of_another_source`.
