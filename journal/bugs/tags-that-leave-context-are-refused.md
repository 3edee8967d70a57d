# Generation tags that left a part of an answer as context were refused

- **Found by** an independent tester (a model). It is a **regression** of an unreleased fix.
- **Symptom.** A template with the reasoning before its tags, or with tags around the last answer alone, made every such record malformed. 4aa466f6 gave the mask of transformers.
- **Cause.** The check that an inferred span has all texts of its answer also applied to tags.
- **Fix.** Tags decide what is context. They still must enclose some answer, and no other message's text.
- **Cost.** None.
- **Test.** `test_tags_may_leave_a_part_of_the_answers_as_context`.
