# `amend` failed on a full disk, but its approval counted

- **Found by** an independent tester (a model).
- **Symptom.** With room for only one of two files, `amend` on a stopped peer exited with 2, and the amendment committed with that approval.
- **Cause.** `own-approvals.json` decides alone, and the failure of the second copy was reported as that of the command.
- **Fix.** The command succeeds with a warning once the first file holds the decision. The peer's start writes the second.
- **Cost.** None.
- **Test.** `test_decision_that_only_its_first_file_holds_is_no_failure`.
  The tester's reproduction required the failure in its set-up, and now ends there, since `amend` succeeds.
