# The first word of a `prompt` string had wrong ids

- **Found by** an independent tester (a model).
- **Symptom.** A Llama tokenizer gave `<s>`, `H`, `i` instead of `<s>`, `▁Hi`.
- **Cause.** The prefix was pasted in as text, so the prompt was not the start of the text.
- **Fix.** The pair is encoded alone, and the first and last tokens are added as ids.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
