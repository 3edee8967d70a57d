# Resumed chats of 4aa466f6 dropped a valid input

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](chats-with-skipped-record-take-no-input.md).
- **Symptom.** With `--skip-malformed`, a file that arrived before the resumption and sorted earlier was counted as malformed: 2,100 of 2,600 conversations, with status 0.
- **Cause.** A filter took every conversation that the stored parts lacked for one that 4aa466f6 had skipped.
- **Fix.** The filter is removed. If the stored parts lack a record, `prepare` refuses, and names a new `--output`.
- **Cost.** [The refusal](chats-with-skipped-record-take-no-input.md) that the filter had removed came back, until an exact filter replaced it.
- **Test.** `test_unfinished_chats_that_lack_an_earlier_record_are_refused`.
