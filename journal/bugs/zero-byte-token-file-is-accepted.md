# Token files of 0 bytes, and 64-bit ids, passed

- **Found by:** An independent tester (a model).
- **Symptom:** A `.npy` or datatrove file that was truncated to 0 bytes was left out silently. Bare 64-bit
  ids passed as `uint32` if one exceeded 65,535, so every second token was 0.
- **Cause:** Any empty file counted as an empty array. The width test bounded the upper halves by the
  largest lower half, and gave up from 65,536 on.
- **Fix:** A new run or source refuses an empty file that is `.npy`, has the suffix of other token files,
  or has an index that states tokens. The upper halves are also bounded by the vocabulary. `describe_tokens`
  is unchanged, since a lab that joins an old run must get that run's manifest.
- **Cost:** A bare array that is rightly empty must be deleted. An empty file without a suffix, such as `_SUCCESS`, passes.
  The first fix covered only formats with a header; `test_empty_bare_file_among_others_is_refused_unless_the_run_has_begun` shows the rest.
- **Test:** `test_incomplete_corpus.py`:
  `test_truncation_to_zero_bytes_is_refused_unless_the_run_has_begun`,
  `test_wider_ids_of_a_large_vocabulary_are_refused`.
