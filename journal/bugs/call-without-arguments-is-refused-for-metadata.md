# A call without arguments was refused for its metadata

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](arguments-under-another-key-are-dropped.md).
- **Symptom.** `"arguments": {}` beside `extra_content` was refused, though a call with one argument was accepted.
- **Cause.** Empty `arguments` counted as absent, so every other key counted as arguments.
- **Fix.** If `arguments` is present, only its known aliases are required. Any other key is checked like [an unknown field](message-fields-are-dropped-silently.md).
- **Cost.** With all checks of chats together, `prepare` of such calls took [6.7 CPU-seconds instead of 5.4](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_call_may_have_metadata_and_repeat_its_arguments`.
