# After a restart, a healthy lab with a slow verifier contributed nothing

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** A lab whose verifier had a fifth of a core delivered no assignment in 64 steps.
- **Cause.** Without medians an assignment waits for an audit, so another lab repeated it. The cancellation dropped the audit and left no medians, so each later share and probe ended in the same way. An overdue host's audit could do the same.
- **Fix.** That audit continues as the background sample, and a later one of its kind does not restart it. Other labs' medians replace the audit of a later assignment. The mesh probes a pool in every eighth step.
- **Follow-ups.** At first that sample replaced it, and [could be stale](stale-sample-hides-an-outlier.md), and [overdue audits](overdue-audits-keep-a-lone-host-without-shards.md) still kept such a lab idle.
- **Cost.** One copy of the weights at that cancellation, also at `audit_fraction = 0`. In the tester's case, the lab delivered 10 assignments in the 16 steps after its restart (one run).
- **Test.** `test_a_pool_whose_first_audit_is_cancelled_delivers_later_steps_in_time`, `test_a_cancelled_audit_of_an_overdue_host_still_confirms_it`, `test_a_cancelled_steps_audit_confirms_no_later_outlier`.
