# Tool arguments in the OpenAI form were encoded twice

- **Found by** an independent tester (a model).
- **Symptom.** The targets had a quoted, escaped string, with 21 of 220 real templates.
- **Cause.** The JSON string was passed to a template that applies `tojson`.
- **Fix.** The string is kept if the template prints it verbatim, and decoded otherwise. Always decoding would break DeepSeek-V3's template, which concatenates it. Always preferring a verbatim string gave Gemma 4 doubled braces, so a template with a syntax of its own gets the object first.
- **Cost.** Shared by all checks of chats: see [chat-corpora.md](../chat-corpora.md#cost-of-the-checks).
- **Test.** `tests/data/test_chat_properties.py`, `tests/data/test_chat_checks.py`.
