# A stored ledger upgraded one peer alone

- **Found by** an independent tester (a model).
- **Symptom:** a starting peer counted an approval that had been withdrawn while it was down.
- **Cause:** the tally needed no contact with any member.
- **Fix:** it counts only with a current ledger or a member's report that it has applied the upgrade, and again just
  before the upgrade.
- **Cost:** none.
- **Test:** `test_stored_approvals_of_unreachable_labs_start_no_upgrade`.
