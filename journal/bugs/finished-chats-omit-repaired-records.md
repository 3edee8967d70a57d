# Finished chats of 4aa466f6 omitted repaired records

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](chats-with-skipped-record-take-no-input.md).
- **Symptom.** After the skipped records were repaired, the repeated command ended with status 0 and 5 of 10 conversations.
- **Cause.** The same filter as in [the resumed corpus](resumed-chats-omit-added-input.md) ran before the text was compared, and checked only a count.
- **Fix.** The filter is removed. If the stored parts lack a record, `prepare` refuses, and names a new `--output`. Requiring equal sizes and sample hashes would not suffice: a repair such as `Assistant` to `assistant` can keep both.
- **Cost.** [The refusal](chats-with-skipped-record-take-no-input.md) that the filter had removed came back, until an exact filter replaced it.
- **Test.** `test_finished_chats_that_lack_a_repaired_record_are_refused`.
