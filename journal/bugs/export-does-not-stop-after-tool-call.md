# An export did not stop after a tool call

- **Found by** an independent tester (a model).
- **Symptom.** With a template that ends calls with their own token, `generate` continued after the call.
- **Cause.** `prepare` took the stop token from one trial answer of text.
- **Fix.** Prepare format 5 records the ids that end the corpus's answers, and the export stops at them. For a corpus of format 4, it adds
  the special tokens that are the last target of an answer, and never another target, in the whole source.
- **Failed attempt.** A sample of the first and last million tokens missed a rare token.
- **Cost.** For format 4, one read of the source's tokens and masks when a peer first opens it: [56 ms](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats) for 18.6M
  tokens.
- **Tests.** `test_corpus_of_prepare_format_4_keeps_its_templates`, `test_token_within_answers_of_prepare_format_4_is_no_stop_token`,
  `test_chats_are_rendered_and_stopped_as_in_the_corpus`, `test_export_stops_at_a_rare_stop_token_of_prepare_format_4`.
