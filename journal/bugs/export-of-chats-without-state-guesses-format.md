# Chats without their `prepare.json` were exported without a template

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** The export had no template, and stopped at `<|im_start|>`, with status 0.
- **Cause.** Only an unreadable chat source counted as unknown. A readable one was taken for plain text, whose most frequent special token is its separator.
- **Fix.** Such a source needs `--tokenizer`, like a deleted one. Its stop tokens are those at which its masks end.
- **Cost.** That refusal, and one read of the source. That scan takes [56 ms](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats) for 18.6M tokens.
- **Test.** `test_chats_without_their_state_need_a_tokenizer_and_stop_at_their_answers`.
