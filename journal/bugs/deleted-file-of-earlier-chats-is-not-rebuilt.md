# A deleted file of chats of 4aa466f6 is not rebuilt if it skipped a record that is now accepted

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](first-answer-is-refused.md). **Open.**
- **Symptom.** The command refuses the corpus. Its error advised deleting it.
- **Cause.** That of [the refused input](chats-with-skipped-record-take-no-input.md).
- **Fix.** None. The error now names this cause and a new `--output`, and no deletion.
- **Cost.** The file needs a backup, or 4aa466f6 while the corpus has its format.
- **Test.** `test_chats_with_a_record_that_version_4_skipped_are_extended_and_rebuilt`, expected to fail.
