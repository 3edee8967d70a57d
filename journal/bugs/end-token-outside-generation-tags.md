# No end token was a target if the tags excluded it

- **Found by** an independent tester (a model).
- **Symptom.** The model did not learn to stop, and nothing said so.
- **Cause.** The check asked whether the token follows an answer, not whether it is a target.
- **Fix.** The span is extended through its end token. That is the one case in which an answer's mask exceeds that of transformers. The first attempt refused such templates, but tags around the content alone are common, and the right mask is known.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`.
