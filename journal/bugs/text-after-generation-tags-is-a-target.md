# Text that followed the generation tags was a target

- **Found by** an independent tester (a model). It is a **regression** of an unreleased fix.
- **Symptom.** With tags around the content alone, `prepare` also trained on the tool calls after it. 4aa466f6 gave the mask of transformers.
- **Cause.** The last span was extended through the end token, across any text of the record.
- **Fix.** If such text lies between them, the end token gets a span of its own.
- **Cost.** Not measured.
- **Test.** `test_tags_may_leave_a_part_of_the_answers_as_context`.
