# A running process trusted a replaced manifest

- **Found by:** An independent tester (a model).
- **Symptom:** After the corpus and its manifest were both replaced, a peer and `reference` trained on the
  new tokens under the old digest.
- **Cause:** The file was verified once, and opened by its path for every later read.
- **Fix:** `Manifest` keeps a hash of each 32 KiB page of the hash table, and verifies each page that it
  reads. A mismatch is an outage, which ends when the file is restored. An open descriptor would not have
  covered `cp` over the file.
- **Cost:** The table is hashed twice at a start. Each sequence reads and hashes one page. Under 1 MB of
  memory for 2 TB.
- **Test:** `test_manifest_changes.py`: `test_replaced_manifest_admits_no_other_tokens`.
