# An ordinary separator removed the export's `eos_token`

- **Found by** an independent tester (a model). It is a regression of an unreleased fix.
- **Symptom.** With a newline as `data.separator_token_id`, the exported tokenizer had no `eos_token`, and `<|endoftext|>` could be missing
  from the stop ids.
- **Cause.** [The stated separator](export-ignores-separator-token-id.md) became the `eos` role, which only an added token can have, and it
  replaced the default separator.
- **Fix.** The role goes to the first stop id that is an added token, or else stays as declared. Only a special token replaces the default
  separator.
- **Cost.** None.
- **Tests.** `test_ordinary_separator_keeps_the_eos_token`.
