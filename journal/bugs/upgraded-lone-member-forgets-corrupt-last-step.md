# A lone member forgot a corrupt last step after a restart of commit ce3ffbc

- **Found by** an independent tester (a model).
- **Symptom:** `verify` passed, and `amend` changed the reported step, which got a second checksum.
- **Cause:** that vote has no fingerprint, and its step was dropped for that reason.
- **Fix:** the step counts as reported with unknown amendments, so the lab's approval supplies them.
  Commands recognize such a vote by `members.toml`, also before the first start.
- **Cost:** none. If the lost record changed the amendments and that approval was replaced since, no file has its list.
- **Test:** `test_vote_without_a_fingerprint_keeps_its_step_reported`.
