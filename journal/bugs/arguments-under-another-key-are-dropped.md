# A call's arguments under another key were dropped

- **Found by** an independent tester (a model). A **regression** of this round for numeric `arguments` beside `function`; 4aa466f6 has the other cases too.
- **Symptom.** With `args`, or only numbers in `parameters`, the call without arguments became a target.
- **Cause.** Marks covered only `arguments` and `parameters`, and numbers were altered only in the innermost `arguments`.
- **Fix.** Both checks use one list of keys. In a call without `arguments`, it has every key that is not known metadata.
- **Cost.** Such a call is also refused for an unknown annotation that the template omits. With all checks of chats together, `prepare` of calls with `args` took
  [10.1 CPU-seconds instead of 7.3](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_arguments_under_another_key_are_rendered_or_refused`.
