# A flipped bit in `approvals.json` undid a withdrawal

- **Found by** an independent tester (a model).
- **Symptom:** the withdrawn amendment committed with 1 of 3 approvals.
- **Cause:** the file had no checksum, and the corrupt `sequence` superseded the withdrawal on every peer.
- **Fix:** a checksum follows the JSON as whitespace, since commit ce3ffbc rejects unknown fields. A mismatch counts as an empty file.
- **Cost:** 64 bytes. A file of commit ce3ffbc is unchecked until this version's first start rewrites it.
- **Test:** `test_ledger_with_any_flipped_bit_counts_as_empty`.
