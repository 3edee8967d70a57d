# `amend --withdraw` left an approval of members in force

- **Found by** an independent tester (a model).
- **Symptom:** after `amend --approve` of a change of members, it exited with 0, and the change committed with that
  approval.
- **Cause:** it looked only at the approval of amendments.
- **Fix:** it also withdraws a change of members that was approved last. Nothing records which command made an
  approval, so if both are pending, both are withdrawn and named.
- **Cost:** none.
- **Test:** `test_withdrawal_takes_back_a_change_of_members_that_was_approved_last`.
