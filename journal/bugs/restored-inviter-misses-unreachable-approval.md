# `invite --withdraw` on a restored inviter left an approval that an unreachable member held

- **Found by** an independent tester (a model).
- **Symptom:** "withdrawn", without a caveat. The approval returned with the absent member, and the key became a member.
- **Cause:** the inviter [took its ledger for current](restored-peer-counts-itself-in-ledger-majority.md), so it saved no superseding withdrawal.
- **Fix:** that of the ledger. The command also names the unreachable members, which may have proposed the key.
- **Cost:** none is known. Speed is not measured.
- **Test:** `test_restored_inviter_withdraws_the_approval_that_an_unreachable_member_holds`.
