# `tools` and `documents` were dropped

- **Found by** an independent tester (a model).
- **Symptom.** The model was trained to call functions that its prompt did not define.
- **Cause.** Only messages were checked.
- **Fix.** Each tool's name and each document's text must be rendered. The rest of a definition is not required: a template may list only names, and does so in inference too. A top-level `functions` is refused.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`, `tests/data/test_chat_checks.py`.
