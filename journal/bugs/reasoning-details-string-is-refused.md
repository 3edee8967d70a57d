# `reasoning_details` as a JSON string was refused

- **Found by** an independent tester (a model). A **regression** of this round.
- **Symptom.** The record was refused although `reasoning_content` repeated the text, and the template rendered it.
- **Cause.** The whole JSON string counted as reasoning.
- **Fix.** A JSON list is decoded. The string is required only if no other field repeats one of its texts.
- **Cost.** With all checks of chats together, `prepare` of such records took [8.0 CPU-seconds instead of 5.9](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_reasoning_may_be_repeated_in_other_fields`.
