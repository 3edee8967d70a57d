# `reasoning_details` as a JSON string was refused

- **Found by** an independent tester (a model). A **regression** of this round.
- **Symptom.** The record was refused although `reasoning_content` repeated the text, and the template rendered it.
- **Cause.** The whole JSON string counted as reasoning.
- **Fix.** A JSON list is decoded. The string is required only if no other field repeats one of its texts.
- **Cost.** Not measured.
- **Test.** `test_reasoning_may_be_repeated_in_other_fields`.
