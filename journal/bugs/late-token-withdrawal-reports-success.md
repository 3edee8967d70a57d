# A late `invite --withdraw` reported success, and stranded a founder

- **Found by** an independent tester (a model).
- **Symptom:** "withdrawn" for a key that was already a member. A founder then could not fetch `founders.toml`, so the run never started.
- **Cause:** the request removed the invitation without looking at the members.
- **Fix:** it is refused if the token's key is a member, and names `members remove`. If the name is a member through another or an unknown
  token, the token ends and the command still exits with 2. A first version reported success there, which a seeded sequence found. A replacing `invite` confirms likewise.
  Members' invitations are dropped when the list is full, since they can no longer be withdrawn.
- **Also fixed:** a member's key is served after its token's expiry. An interrupted founder could neither repeat `join` nor get a new token.
- **Cost:** status 2 where 0 was false. With all fixes together and no restore, `invite --withdraw` took [1.4 s instead of 1.2](../cost-of-correctness-fixes.md#commands-and-starts), which is
  within the noise.
- **Test:** `test_late_withdrawal_is_refused_and_leaves_the_founder_its_token`,
  `test_committed_key_cannot_be_withdrawn_and_is_not_approved_after_its_removal`.
