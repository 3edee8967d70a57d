# Questions became targets if the last turn had its own end token

- **Found by** an independent tester (a model).
- **Symptom.** With the templates of OLMo 3 and gpt-oss, the second question was a target and the second answer was none. With tags, so was a message of weight 0.
- **Cause.** An answer ended at the next occurrence of one token, which a trial conversation had supplied. Overlapping spans then paired up wrongly.
- **Fix.** An answer's end is searched only before the next message's text, and a span that has another message's text is refused. An answer without an end token is refused; it drew only a warning, or none.
- **Cost.** That refuses GLM's 10 untagged templates. Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`, `tests/data/test_chat_checks.py`.
