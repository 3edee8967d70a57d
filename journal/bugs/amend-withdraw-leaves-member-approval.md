# `amend --withdraw` left an approval of members in force

- **Found by** an independent tester (a model).
- **Symptom:** after `amend --approve` of a change of members, it exited with 0, and the change committed with that
  approval.
- **Cause:** it looked only at the approval of amendments.
- **Fix:** `--approve` notes the change of members that it joins, and `--withdraw` takes that back, with any pending
  amendment.
- **Cost:** none.
- **Test:** `test_withdrawal_takes_back_a_change_of_members_that_approve_joined`.
- **The first attempt failed:** it withdrew whichever approval was later. A tester showed that a late withdrawal of an
  amendment then took back a `members remove`, and exited with 0.
