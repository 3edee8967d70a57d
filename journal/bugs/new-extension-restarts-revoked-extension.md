# One lab's new extension restarted a finished run with the revoked one

- **Found by** an independent tester (a model).
- **Symptom:** a bare majority revoked an extension at the last step. When one of those labs approved another
  extension, the revoked one committed.
- **Cause:** only the approvals hold such a revocation, only equal lists counted, and a new approval replaces the old one.
- **Fix:** `find_ending_list` counts every approval without the committed extension. `amend --withdraw` of the new
  extension approves the ending list again, and says so.
- **Cost:** no format changes, so an edit of an extension at the last step cannot be told from a replaced revocation.
  A majority with different edits therefore ends the run until it agrees. A leader on an earlier version keeps the bug.
- **Test:** `test_revoked_extension_stays_revoked_until_another_has_a_majority`,
  `test_withdrawal_of_another_extension_keeps_the_revocation`.
