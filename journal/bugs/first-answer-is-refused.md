# A conversation that began with an answer was refused

- **Found by** an independent tester (a model).
- **Symptom.** "list object has no element 0", for a template that reads `messages[0]`.
- **Cause.** `prepare` itself rendered an empty list of messages.
- **Fix.** It never does; a trial question takes that place.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`.
