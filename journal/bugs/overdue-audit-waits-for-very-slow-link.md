# An overdue audit behind a very slow link stalls its step (open)

- **Found by** an independent tester (a model), as part of [the waits for audits](step-waits-for-sample-on-frozen-host.md).
- **Symptom.** If the only other host's link is about 1,000 times slower, a step waits for an overdue audit practically without bound. `status` says that the audit is "waiting for weights".
- **Cause.** The host still reports, so it counts as an available auditor, and the audit has no timeout.
- **Failed attempt.** Waiving the audit behind a slow link let a faulty host commit wrong steps without limit, so the wait was restored. The test of the waiver had a factor of 1,000. Its replacement has 50, and does not cover this case.
- **Not fixed.** Stopping the slow host's pilot, or adding a third host, ends the wait.
- **Test.** `test_the_wait_for_an_overdue_audit_behind_a_1000_times_slower_link_is_bounded`, expected to fail.
