# `invite --withdraw` kept the inviter's approval of the key

- **Found by** an independent tester (a model), in two ways: after `members add --address`, and on a restored inviter.
- **Symptom:** "withdrawn", status 0, and one other approval of three made the key a member.
- **Cause:** the approval was found through the member in `invitations.toml`, which has one address and is not replicated.
- **Fix:** the ledger and the members decide: this lab's outstanding approval that adds the name ends. A restored directory may lack
  that approval. So while the ledger is not current, and holds no outstanding approval, a withdrawal with a later sequence is saved anyway.
  If it holds one of another change, the command asks the members and then withdraws, or says that it cannot tell.
- **Rejected:** signing that other change again, which would revive it if it was withdrawn after the backup.
- **Cost:** `invite` also ends an approval of that name from `members add --certificate` or `amend --approve`. With a restored, stopped peer it ends any approval of members that the backup
  lacks. Ending a used token waits for a reachable majority. With all fixes together and no restore, `invite --withdraw` took
  [1.4 s instead of 1.2](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_withdrawal_ends_an_approval_with_another_address`, `test_restored_inviter_withdraws_the_approval_that_the_members_hold`.
