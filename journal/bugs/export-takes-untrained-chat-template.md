# An export got a chat template that had rendered none of its training

- **Found by** an independent tester (a model). 4aa466f6 has it too.
- **Symptom.** A later source of `prompt` and `completion` strings, or one with the weight 0, replaced the trained template, with status 0.
- **Cause.** `prepare` recorded the tokenizer's template even if no record used it, and `export` took the last source's, whatever its weights.
- **Fix.** Each part counts its text pairs, and a corpus that has only those states no template. A source that no step up to the exported one has drawn from
  supplies the template only if no other source has one.
- **Still open.** Format 4 has no such count; preparing the pairs again records it. A guess from the special tokens that occur was not tried.
- **Cost.** Not measured.
- **Test.** `test_template_is_one_that_rendered_trained_tokens`. `test_text_pairs_of_prepare_format_4_do_not_select_the_template` is expected to fail.
