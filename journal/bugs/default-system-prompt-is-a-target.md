# The default system prompt was a target if an answer came first

- **Found by** an independent tester (a model).
- **Symptom.** With SmolLM2's template, a conversation that began with a greeting was trained on the system prompt.
- **Cause.** The prompt of the first message was the rendering of no messages, and any common prefix counted as a match.
- **Fix.** The generation prompt comes from a trial question. It is searched after the last inserted turn, and matches only in whole tags and words, with its role.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`.
