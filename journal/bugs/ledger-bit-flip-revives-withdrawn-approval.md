# A flipped bit in `approvals.json` undid a withdrawal

- **Found by** an independent tester (a model).
- **Symptom:** the withdrawn amendment committed with 1 of 3 approvals.
- **Cause:** the file had no checksum, and the corrupt `sequence` superseded the withdrawal on every peer.
- **Fix:** a checksum follows the JSON as whitespace, since commit ce3ffbc rejects unknown fields. A mismatch counts as an empty file.
- **Cost:** 64 bytes. A file of commit ce3ffbc is unchecked until this version's first start rewrites it.
- **Why that case stays open:** a flip that raises a digit of `sequence` gives the very file that holds a later, repeated approval of that lab.
  The intact file must supersede the withdrawal, and the damaged one must not.
- **Failed attempt:** reading each approval of an unchecked file as a withdrawal with the preceding `sequence`, so that only its own lab could supply it again.
  An intact ledger then lost its approvals, and `test_ledger_is_compatible_with_releases_without_a_checksum` failed.
- **Test:** `test_ledger_with_any_flipped_bit_counts_as_empty`. `test_flipped_bit_in_a_ledger_without_a_checksum_changes_no_sequence` is expected to fail.
