# An export got a chat template that had rendered none of its training

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** A later source of `prompt` and `completion` strings, or one with the weight 0, replaced the trained template, with status 0.
- **Cause.** `prepare` recorded the tokenizer's template even if no record used it, and `export` took the last source's, whatever its weights.
- **Fix.** Each part counts its text pairs, and a corpus that has only those states no template. A source that no step up to the exported one has drawn from
  supplies none.
- **Failed attempt.** A source without a weight still supplied the template if no other had one, and so replaced the base's. Another tester (a model) found that.
- **Failed attempt, undone.** Format 4 has no such count, so its tokens were searched for the text that the template puts before an answer.
  An independent tester (a model) found that this dropped a trained template whose header holds a field of the record, which 4aa466f6 had exported.
  It also matched the chats of another corpus in the same source.
- **Second fix.** Format 4 has used its template if it had `--chat-template`, or if a prompt has a special token that no text pair can have. Otherwise that is
  unknown. If it then decides between two different templates, `export` refuses, and takes the template of `--tokenizer`.
- **Cost.** That refusal, also for conversations whose prompts have no special token. A corpus of format 4 was read once more, up to its first such token, until commit e228b0a9 removed that
  search. With all fixes together, an export of a run on chats took [1.0 CPU-seconds instead of 1.1](../cost-of-correctness-fixes.md#a-first-start-and-an-export-with-chats).
- **Tests.** `test_template_is_one_that_rendered_trained_tokens`, `test_source_without_a_weight_does_not_replace_the_template_of_the_base`,
  `test_template_of_prepare_format_4_may_print_a_field_in_its_header`, `test_text_pairs_of_prepare_format_4_do_not_select_the_template`,
  `test_text_pairs_of_prepare_format_4_are_exported_if_one_template_is_possible`.
