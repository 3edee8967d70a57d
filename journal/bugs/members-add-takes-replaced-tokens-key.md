# `members add NAME` approved the key of a token that the lab had replaced

- **Found by** an independent tester (a model), as a lead from the code.
- **Symptom:** while another lab still approved the first key, the inviter's `members add NAME` approved it again.
- **Cause:** with an unused or suspended token, the command took the key of the only pending change.
- **Fix:** it refuses in both cases. `amend --approve` and `--certificate` name a key explicitly.
- **Cost:** a lab whose own token for NAME is unused or suspended needs one of those, or `invite --resume`. With all fixes together and no restore, `members add` took
  [0.9 s instead of 0.8](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_members_add_takes_no_key_of_a_replaced_token_from_another_lab`.
