# The bound on a host's audit had exceptions that removed it

- **Found by** an independent tester (a model).
- **Symptom.** A miscomputing host was never audited in a pool without idle workers, or if the only other host had a slow link. A host that miscomputed only its last chunks was never found, since every sample ended with its step before them.
- **Cause.** Overdue hosts were chosen only if a worker was idle. A slow link waived the audit. One confirmed chunk restarted the turn.
- **Fix.** An overdue audit takes the next free worker, and no link waives it. A turn restarts only when all chunks are confirmed in one step.
- **Cost.** Once in each turn, a step waits for one task. Behind a slow link the audit runs [in the background](overdue-audit-waits-for-very-slow-link.md).
- **Test.** `test_a_pool_without_idle_workers_keeps_the_bound_of_its_audits`, `test_samples_that_end_before_a_hosts_wrong_stage_do_not_count_as_its_audit`, and `tests/pool/test_background_audits.py`.
