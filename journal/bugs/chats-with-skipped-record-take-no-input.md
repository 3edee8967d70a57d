# Correct chats of 4aa466f6 are refused if it skipped a record that is now accepted

- **Found by** an independent tester (a model). A **regression** of this round, from [another fix](first-answer-is-refused.md).
- **Symptom.** Such a corpus takes no further input, and does not resume. Runs still read it.
- **Cause.** Its files are compared with those of all records that are accepted today. Format 4 stores only the number of skipped records.
- **Fix.** `data/version_4_chats.py` has that release's checks, frozen. While a part that it wrote is compared or rebuilt, a record that they refuse is
  malformed. All other text gets today's checks alone. The tokens still come from the one encoder, and must equal the recorded hashes.
- **Failed attempt.** A filter that omitted the conversations which the parts lack lost [added inputs](resumed-chats-omit-added-input.md) and [repaired records](finished-chats-omit-repaired-records.md).
- **Check.** The frozen checks gave the verdicts of 4aa466f6 for 15 records with each of 221 real templates: 2,713 accepted and 602 skipped.
- **Second fix.** Another tester (a model) found that those checks got decoded items of `tools`, which version 4 left as JSON strings. They now get
  the strings: `test_record_whose_tools_version_4_did_not_decode_stays_skipped`.
- **Cost.** 160 lines, and further renderings of those parts. A corpus of 4aa466f6 is also tokenized again: adding 10 chats to 4,001, of which none was skipped, took
  [7.9 CPU-seconds instead of 1.3](../cost-of-correctness-fixes.md#prepare-by-kind-of-record).
- **Test.** `test_chats_with_a_record_that_version_4_skipped_are_extended_and_rebuilt`, `test_unfinished_chats_lack_only_the_skipped_records_of_their_stored_parts`,
  `test_skipped_record_that_has_been_repaired_is_not_omitted`. Their corpora are from 4aa466f6. The first had inserted a record that 4aa466f6 accepts, and must not pass with that.
