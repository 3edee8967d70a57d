# The tally of an upgrade did not show which approvals do not count

- **Found by** an independent tester (a model), as a lead; a test then reproduced it.
- **Symptom:** `amend --pending` showed a majority, but one approver ran another build, and no peer upgraded.
- **Cause:** the command read only files. Only the running peer has the members' versions and announcements.
- **Fix:** the peer's status has `approvals.uncounted_upgrade_approvers`, which the command prints below the tally.
  Without a running peer it says that it cannot tell.
- **Cost:** one field of the status.
- **Test:** `test_tally_names_the_approval_of_another_build_as_not_counted`.
