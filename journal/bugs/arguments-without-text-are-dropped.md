# Arguments without text, or beside `arguments`, were dropped

- **Found by** an independent tester (a model). No regression: [the first fix](arguments-under-another-key-are-dropped.md) was incomplete.
- **Symptom.** With `args` whose values were null, `""` or `[]`, or `args` beside other `arguments`, the call without them became a target.
- **Cause.** Such values take no mark and have no number to alter. Beside `arguments`, only `parameters` was checked.
- **Fix.** The call is also rendered without each such key, and refused if the text is equal. `args`, `input` and `parameters` are checked beside `arguments`, unless they repeat it.
- **Cost.** One more rendering for each such key. With all checks of chats together, `prepare` of calls whose `args` have a null took
  [10.1 CPU-seconds instead of 7.3](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_arguments_under_another_key_are_rendered_or_refused`.
