# `invite --withdraw` on a restored inviter left an approval that an unreachable member held

- **Found by** an independent tester (a model).
- **Symptom:** "withdrawn", without a caveat. The approval returned with the absent member, and the key became a member.
- **Cause:** the inviter [took its ledger for current](restored-peer-counts-itself-in-ledger-majority.md), so it saved no superseding withdrawal.
- **Fix:** that of the ledger. The command also names the unreachable members, which may have proposed the key.
- **Cost:** with all fixes together and no restore, `invite --withdraw` took [1.4 s instead of 1.2](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_restored_inviter_withdraws_the_approval_that_an_unreachable_member_holds`.
