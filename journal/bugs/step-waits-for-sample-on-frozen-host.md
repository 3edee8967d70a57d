# Steps waited for audits that made no progress

- **Found by** an independent tester (a model).
- **Symptom.** An overdue sample waited 40 s for a frozen host. An audit on the only other, slow host was cancelled and started there again and again. Behind a slow link, `status` said only "the check of N sums".
- **Cause.** A silent host counted as an available auditor. A move ranked spares that the audit had to avoid.
- **Fix.** A host that has been silent for four timeouts no longer counts for samples. The audited host stays overdue until another answers. An audit moves only to an independent spare, and its worker is not ended without one. `status` names the audit's reason, worker and state.
- **Cost.** None for frozen hosts. The wait behind a slow link has [its own fix](overdue-audit-waits-for-very-slow-link.md).
- **Test.** `test_an_overdue_audit_does_not_wait_for_a_frozen_host_and_follows_when_it_returns`, `test_an_audit_on_the_only_other_host_is_not_moved_however_slow_that_is`.
