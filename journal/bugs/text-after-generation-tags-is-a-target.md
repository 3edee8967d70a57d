# Text that followed the generation tags was a target

- **Found by** an independent tester (a model). It is a **regression** of an unreleased fix.
- **Symptom.** With tags around the content alone, `prepare` also trained on the tool calls after it. 4aa466f6 gave the mask of transformers.
- **Cause.** The last span was extended through the end token, across any text of the record.
- **Fix.** If anything lies between them, the end token gets a span of its own.
- **Failed attempt.** That first applied only to the text of known fields. Another tester (a model) got a custom field and the template's own text as targets.
- **Cost.** With all checks of chats together, `prepare` of calls after such tags took [6.2 CPU-seconds instead of 4.3](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Tests.** `test_tags_may_leave_a_part_of_the_answers_as_context`, `test_only_the_end_token_is_a_target_after_the_tags`.
