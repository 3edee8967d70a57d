# `{{ bos_token }}` was empty with GPT-2

- **Found by** an independent tester (a model).
- **Symptom.** Every conversation lacked its first token.
- **Cause.** Only the tokenizer's class defines that token, and an undefined variable prints nothing.
- **Fix.** The defaults of the classes that `export` knows apply. For another class, a token that the template uses and no file names is refused.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
