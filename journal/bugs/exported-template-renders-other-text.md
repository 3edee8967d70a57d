# An exported template rendered other text than the corpus had

- **Found by** an independent tester (a model).
- **Symptom:** the export's turns ended with the base's `eos_token` if `--eos-token` had named an ordinary token. It printed the
  base's `bos_token` if the corpus's tokenizer had none, and a byte order mark if the template's file began with one.
- **Cause:** the export set only the template variables whose values are added tokens, and copied the template's file unchanged.
- **Fix:** the template begins with `{% set ... %}` for each token role that it uses and that the export declares otherwise than the
  corpus. The byte order mark is removed from `default` and `tool_use`. A corpus of prepare format 4 gets no assignments.
- **Rejected:** declaring the ordinary token as `eos_token`, which would make it an added token and change how texts are split.
- **Cost:** a keyword of `apply_chat_template` cannot override such an assignment.
- **Test:** `test_exported_template_renders_the_text_of_the_corpus`.
