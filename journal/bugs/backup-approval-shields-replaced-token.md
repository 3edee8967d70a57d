# A pending approval in a backup kept `invite` from ending the old token's approval

- **Found by** an independent tester (a model).
- **Symptom:** after a restore, a new `invite` printed no caveat, and the key of the earlier token became a member.
- **Cause:** the backup had an approval of another change, so the request saved no withdrawal that supersedes the members' later approval.
- **Fix:** that approval stays only if the running peer has recovered, or a link in `/dev/shm` names it as the lab's latest decision.
  Otherwise the command withdraws it, and says so.
- **Rejected:** saving it again with a new sequence, on paper, since the lab may have withdrawn it after the backup. Judging by the vote digest
  failed an existing test: it withdrew the approval of a peer that awaits its first recovery.
- **Cost:** an approval from before a reboot must be repeated if `invite` runs before the peer has recovered. With all fixes together and no restore, `invite` took
  [0.8 s instead of 0.7](../cost-of-correctness-fixes.md#commands-and-starts), which is within the noise.
- **Test:** `test_invite_ends_an_approval_of_another_change_in_a_backup`.
