# A start advised deleting members.toml

- **Found by** an independent tester (a model).
- **Symptom:** with a relative PEER_DIR, every start warned of a missed change of members, and named the peer's own
  file.
- **Cause:** the fix for restored directories compared a relative path with a resolved one. No release had this bug.
- **Fix:** it compares the files.
- **Cost:** none.
- **Test:** `test_peer_with_a_relative_path_uses_its_own_members`.
