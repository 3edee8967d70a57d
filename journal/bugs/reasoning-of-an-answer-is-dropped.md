# An answer's reasoning was dropped

- **Found by** an independent tester (a model).
- **Symptom.** With DeepSeek-R1-Distill's template, 7 of 1,030 characters were left. `reasoning_content` vanished with templates that do not read it.
- **Cause.** Only the end of the content was compared, and other fields only in an empty message.
- **Fix.** Each part of a trained answer must be rendered, or the record is refused. An answer of weight 0 may lose its reasoning, as in inference. Reasoning reaches the template under both usual names, as in transformers.
- **Cost.** A conversation with reasoning in several turns must be divided for a template that renders only the last. Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`, `tests/data/test_chat_checks.py`.
