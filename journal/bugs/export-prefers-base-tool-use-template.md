# With tools, an export rendered the base's template

- **Found by** an independent tester (a model).
- **Symptom.** `apply_chat_template(messages, tools=tools)` gave a format that was not trained.
- **Cause.** The corpus's template replaced only the default one. Transformers prefers `tool_use`, which was copied from the base.
- **Fix.** The export has exactly the corpus's `default` and `tool_use` templates. Prepare format 4 recorded no `tool_use`, so a corpus
  of that format with the base's default template keeps the base's. If it had tools, it must be prepared again in any case.
- **Cost.** None.
- **Tests.** `test_chats_are_rendered_and_stopped_as_in_the_corpus`, `test_corpus_of_prepare_format_4_keeps_its_templates`.
