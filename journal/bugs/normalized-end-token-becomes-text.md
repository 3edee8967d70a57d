# A normalized end token was trained on as text

- **Found by** an independent tester (a model).
- **Symptom.** With early Llama tokenizers, answers ended with `<`, `/`, `s`, `>`.
- **Cause.** Nothing checked that a rendered special token became its id.
- **Fix.** The encoder checks each answer's end token, and each special token whose matching depends on its neighbors. A text pair gets the id. A template is refused, since changing the flag would give other ids than inference.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_checks.py`.
