# `tool_calls` as a JSON string became one empty call for each character

- **Found by** an independent tester (a model).
- **Symptom.** 90 nameless calls were targets.
- **Cause.** The field's type was unchecked.
- **Fix.** It is decoded, and each call needs a name.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
