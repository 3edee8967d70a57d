# An extension revoked at the last step returned in `fork`, `reference` and `amend --list`

- **Found by** an independent tester (a model).
- **Symptom:** the mesh ended at step 20, but its fork and its reference run trained to step 40.
- **Cause:** those commands read only the log, and no record holds a revocation at the last step.
- **Fix:** they apply the peer's rule, `find_ending_list`, to the directory's approvals.
- **Cost:** at the step before an amendment of `steps`, they fail if an approval file or the membership is unreadable.
- **Test:** `test_commands_omit_an_extension_revoked_at_the_last_step`.
