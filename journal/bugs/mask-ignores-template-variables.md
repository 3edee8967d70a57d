# The mask ignored `chat_template_kwargs`

- **Found by** an independent tester (a model).
- **Symptom.** With `enable_thinking` false, the prompt's empty reasoning block was a target.
- **Cause.** Spans came from a skeleton that was cached by roles, and rendered without the record's variables.
- **Fix.** The skeleton is deleted. Every rendering has the record's variables.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`.
