# A tagged template was told to add tags

- **Found by** an independent tester (a model).
- **Symptom.** A message of weight 0 was refused if the template moves the tools to the last question.
- **Cause.** Tagged spans were assigned to messages by the derivation that tags should replace.
- **Fix.** A span belongs to the message whose marks it has. Spans of other messages than answers are no targets.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`.
