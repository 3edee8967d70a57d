# A model's `tool_use` template was ignored

- **Found by** an independent tester (a model).
- **Symptom.** Records with `tools` got the default template, without their definitions.
- **Cause.** Only the default template was read.
- **Fix.** The template is selected as by transformers, and `prepare.json` records both.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
