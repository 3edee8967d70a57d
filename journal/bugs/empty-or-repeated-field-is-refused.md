# Chats that lost no text were refused as omitting it

- **Found by** an independent tester (a model). It is a **regression** of an unreleased fix.
- **Symptom.** A record was malformed if `reasoning_content` repeated the reasoning in its content, or if `functions` was the string `"[]"`.
- **Cause.** The template had to print each field's own copy, and an empty JSON string counted as text.
- **Fix.** Reasoning that the content has is optional, and an empty JSON value is no text.
- **Cost.** None.
- **Test.** `test_field_that_is_empty_or_repeats_the_content_may_be_omitted`.
