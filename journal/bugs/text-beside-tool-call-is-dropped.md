# Text beside a tool call was dropped

- **Found by** an independent tester (a model).
- **Symptom.** A template that renders only the calls passed, if the text's last word occurred elsewhere.
- **Cause.** The check searched for the last 16 characters, or the last word.
- **Fix.** Every text has marks at both ends, and both must be rendered.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`, `tests/data/test_chat_checks.py`.
