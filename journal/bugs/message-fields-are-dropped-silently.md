# `reasoning_details` and unknown fields of a message were dropped silently

- **Found by** an independent tester (a model). No regression: 4aa466f6 has it too.
- **Symptom.** Their text was absent from the corpus, without a message. An empty `reasoning_content` also hid `thinking` from the template, so the record was refused.
- **Cause.** Only listed fields were checked.
- **Fix.** Text in `reasoning_details` that no other field repeats is required like other reasoning. Empty reasoning is replaced.
  `prepare` stops at an unknown field if the rendering does not depend on one of its strings. The usual names of metadata pass, and `--allow-omitted FIELD`,
  which the error spells out, admits any other. `--skip-malformed` does not apply, since it would drop every record that has an annotation.
- **Failed attempt.** A warning, which still lost the text. It also removed a field from all messages at once, and so missed one that the template prints
  only for one role, or only in part.
- **Regression.** Another tester (a model) noticed that `extra_content` and `function_signature` counted as metadata, so their text was dropped without even the
  former warning. Only signatures of reasoning are now exempt, also within `extra_content`: `test_text_under_a_name_that_resembles_metadata_is_refused`.
- **Cost.** A data set with an unusual annotation needs the option, also to continue an earlier corpus. One more rendering of a record for each such string that the template prints. With all
  checks of chats together, `prepare` of chats with two such fields took [6.8 CPU-seconds instead of 4.6](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_lost_or_misplaced_text_is_refused`, `test_reasoning_may_be_repeated_in_other_fields`, `test_omitted_text_of_an_unknown_field_is_refused`,
  `test_metadata_and_repeated_text_may_be_omitted`, `test_omitted_field_is_not_skipped_as_malformed`.
