# A `content` of several text parts was refused

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](content-parts-are-concatenated.md).
- **Symptom.** With a template that takes only strings, the record failed, and so did its corpus of 4aa466f6.
- **Cause.** Only a single part became a string.
- **Fix.** The concatenation is the last form that is tried.
- **Cost.** With all checks of chats together, `prepare` of such records took [8.7 CPU-seconds instead of 5.1](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_parts_are_joined_if_the_template_takes_no_list`, which replaces a test of the refusal.
