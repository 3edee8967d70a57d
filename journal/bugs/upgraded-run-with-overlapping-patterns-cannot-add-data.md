# `amend` applied the checks for new runs to a begun run's files

- **Found by:** An independent tester (a model).
- **Symptom:** A run of commit 5307996 with overlapping patterns could add no source, and could not replace
  a leaked held-out set.
- **Cause:** All pairs of streams were compared.
- **Fix:** Only pairs with a new stream are compared, for files, contents and tokenizers.
- **Cost:** None.
- **Test:** `test_dropped_splits.py`: `test_overlap_among_the_first_files_blocks_no_amendment`.
