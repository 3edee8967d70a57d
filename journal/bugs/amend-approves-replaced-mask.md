# `amend` approved the hashes of a replaced loss mask

- **Found by** an independent tester (a model).
- **Symptom.** After only a `.ds.loss` was written again, a repeated `amend` reused the earlier scan. The amendment committed, and a peer exited at
  that step with "does not match".
- **Cause.** The key of a finished scan listed the token files, but a manifest also depends on masks, indices, metadata and the separator in
  `prepare.json`.
- **Fix.** The key is made from `describe_files`, the function that gives `build_manifest` its files and entries, so it cannot omit an input.
- **Cost.** Each `amend` reads the headers of an added source once more, which takes [0.27 s](../cost-of-correctness-fixes.md#single-operations) for 1,000 local files. Scans that an earlier
  release finished are repeated once.
- **Test.** `test_added_source_is_scanned_again_after_only_its_mask_has_changed`.
