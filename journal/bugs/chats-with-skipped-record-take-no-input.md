# Correct chats of 4aa466f6 were refused if it had skipped a record

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](first-answer-is-refused.md).
- **Symptom.** Such a corpus took no further input, and did not resume, if the record is now accepted.
- **Cause.** Its files were compared with those of all records that are accepted today.
- **Fix.** Conversations whose ids its parts lack are omitted before the exact comparison. In a finished group, they may be at most as many as it skipped.
- **Cost.** Each repeated command tokenizes such a group again. A deleted file of it cannot be written again, since only the files show which records were skipped. Speed is not measured.
- **Test.** `test_records_that_version_4_skipped_stay_omitted`, `test_unfinished_chats_resume_after_a_record_that_version_4_skipped`.
