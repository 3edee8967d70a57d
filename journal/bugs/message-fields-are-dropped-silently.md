# `reasoning_details` and unknown fields of a message were dropped silently

- **Found by** an independent tester (a model). No regression: 4aa466f6 has it too.
- **Symptom.** Their text was absent from the corpus, without a message. An empty `reasoning_content` also hid `thinking` from the template, so the record was refused.
- **Cause.** Only listed fields were checked.
- **Fix.** Text in `reasoning_details` that no other field repeats is required like other reasoning. Empty reasoning is replaced. An unknown field whose removal leaves the rendering equal is named in a warning. It is not refused, since it may be an annotation such as the language, and corpora with those are correct.
- **Cost.** One more rendering of a record for each unknown field that the template prints. Speed is not measured.
- **Test.** `test_lost_or_misplaced_text_is_refused`, `test_reasoning_may_be_repeated_in_other_fields`, `test_omitted_text_of_an_unknown_field_is_reported_once`.
