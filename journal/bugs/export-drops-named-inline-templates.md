# An export lost the base's other inline templates

- **Found by** an independent tester (a model).
- **Symptom:** the base's tokenizer_config.json listed the templates `default` and `rag`, and the corpus had another default one.
  The export lacked `rag`, without a note.
- **Cause:** `_write_chat_format` removed the whole `chat_template` setting, and wrote only `default` and `tool_use`.
- **Fix:** if the setting has other names, the export keeps it, with the corpus's `default` and `tool_use`. It writes no template
  files then, since transformers would prefer them to the setting.
- **Cost:** none.
- **Test:** `test_other_named_templates_of_the_base_are_kept`.
