# Document masking divided rendered chats at each turn

- **Found by** an independent tester (a model).
- **Symptom.** With `--keep-special-tokens` and turns that end with the separator, no answer could attend to its question.
- **Cause.** A separator within a record was not counted.
- **Fix.** `prepare.json` counts them, and a new run or source with `document_masking` refuses them unless `separator_token_id` is explicit. `prepare` cannot refuse: such a corpus is right without masking. In plain text files the separators are meant to divide, and are not counted.
- **Cost.** Corpora of version 4 have no count, and are not refused. With all fixes together, `prepare` of rendered chats took
  [3.9 CPU-seconds, as before](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `tests/data/test_chat_checks.py`.
