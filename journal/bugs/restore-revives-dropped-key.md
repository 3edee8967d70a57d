# A restored inviter made a dropped key a founder

- **Found by** an independent tester (a model).
- **Symptom:** a second `invite` dropped the key that had used a founder's token. After a restore, the founders became final with that key.
- **Cause:** only unused tokens had a marker in `/dev/shm`, so a restored use was always believed.
- **Fix:** the marker also names the key that used the token. A withdrawal or a replacement deletes all of a token's markers. A use without
  its marker is suspended, for the founding, for `join` and for `members add`, unless its key is a member. No ledger can decide this
  instead, since the founding has no other member.
- **Same mistake:** an `invite` in a directory from before the name's earlier token left that token's marker, for a second restore to find.
  A link beside the markers now names each name's latest token.
- **Cost:** `invite --resume` after a reboot, or an upgrade, between a token's use and its key's admission. With all fixes together and no restore, `join` took
  [0.8 s instead of 1.0](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_restore_makes_no_dropped_key_a_founder`, `test_members_add_approves_no_key_of_a_restored_invitation`,
  `test_reboot_suspends_a_used_token_only_until_its_key_is_a_founder`, `test_invite_replaces_a_token_that_the_restored_directory_lacks`,
  and the seeded sequences of `tests/peer/test_random_access.py`.
