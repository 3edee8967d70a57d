# The mark in a spelled special token reached the corpus

- **Found by** an independent tester (a model).
- **Symptom.** A template that prints a mapping wrote 12 further characters.
- **Cause.** `repr` and ASCII JSON escape the noncharacters.
- **Fix.** Escaped marks are restored, and the text without marks must equal the rendering of the record itself.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
