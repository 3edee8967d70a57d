# `members add NAME` approved a removed key

- **Found by** an independent tester (a model).
- **Symptom:** a lab joined again through another member. Its first inviter's `members add` approved the key that the members had removed.
- **Cause:** this lab's used invitation had precedence over the pending changes, however old it was.
- **Fix:** a removed or suspended key does not count, and a key that differs from a pending one is refused. The invitation cannot be ignored
  altogether: it is the only record of a guest that joined while this lab approved another change.
- **Cost:** that refusal. With all fixes together and no restore, `members add` took [0.9 s instead of 0.8](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_committed_key_cannot_be_withdrawn_and_is_not_approved_after_its_removal`, `test_members_add_refuses_to_choose_between_two_keys`.
