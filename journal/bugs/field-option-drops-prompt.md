# `--field chosen` dropped the `prompt`

- **Found by** an independent tester (a model).
- **Symptom.** Answers were trained on without their questions. Likewise a `system` beside a system message was dropped, and `"train": false` was ignored.
- **Cause.** Fields beside the selected one were not read.
- **Fix.** A `prompt`, `completion` or `system` that the messages do not repeat is refused, and so are other trainers' forms of `weight`.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
