# Correct chats of 4aa466f6 are refused if it skipped a record that is now accepted

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](first-answer-is-refused.md). **Open.**
- **Symptom.** Such a corpus takes no further input, and does not resume. Runs still read it.
- **Cause.** Its files are compared with those of all records that are accepted today. Format 4 stores only the number of skipped records.
- **Fix.** None. A filter that omitted the conversations which the parts lack was removed, since it lost [added inputs](resumed-chats-omit-added-input.md) and [repaired records](finished-chats-omit-repaired-records.md). An exact filter needs the checks of 4aa466f6, and was not tried.
- **Cost.** The inputs, or only the added ones, need a new `--output`.
- **Test.** `test_chats_with_a_record_that_version_4_skipped_are_extended_and_rebuilt`, expected to fail.
