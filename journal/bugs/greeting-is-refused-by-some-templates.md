# A first answer was refused if turns begin with the end token, or without a generation prompt

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](default-system-prompt-is-a-target.md).
- **Symptom.** "does not put the generation prompt before it", for records that 4aa466f6 handled rightly.
- **Cause.** The search for the prompt began after the last end token, which may be its own. An empty prompt cannot be found.
- **Fix.** The prompt may include that token. Without a prompt, the answer starts with the header that it has after a question.
- **Cost.** With all checks of chats together, `prepare` of chats that begin with a greeting took [6.1 CPU-seconds instead of 4.2](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_greeting_has_the_targets_of_a_later_answer`.
