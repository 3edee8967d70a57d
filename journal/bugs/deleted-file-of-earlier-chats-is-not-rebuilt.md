# A deleted file of chats of 4aa466f6 is not rebuilt if it skipped a record that is now accepted

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](first-answer-is-refused.md).
- **Symptom.** The command refuses the corpus. Its error advised deleting it.
- **Cause.** That of [the refused input](chats-with-skipped-record-take-no-input.md).
- **Fix and cost.** The same as there.
- **Test.** `test_chats_with_a_record_that_version_4_skipped_are_extended_and_rebuilt`.
