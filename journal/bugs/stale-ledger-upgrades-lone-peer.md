# A stored ledger upgraded one peer alone

- **Found by** an independent tester (a model).
- **Symptom:** a starting peer counted an approval that had been withdrawn while it was down.
- **Cause:** the tally needed no contact with any member.
- **Fix:** it counts only with a current ledger, and again just before the upgrade, unless a member reports the upgrade
  as applied.
- **Cost:** none.
- **Test:** `test_stored_approvals_of_unreachable_labs_start_no_upgrade`.
