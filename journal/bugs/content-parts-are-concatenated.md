# The parts of a `content` were concatenated before the template

- **Found by** an independent tester (a model).
- **Symptom.** The last word of one part and the first of the next became one word. A part of the type `reasoning` began the answer.
- **Cause.** The record's parser joined them.
- **Fix.** The template gets the list. If it takes none, [the parts are joined](content-parts-are-refused.md). Other types are refused.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`, `tests/data/test_chat_checks.py`.
