# One verifier could not sample every host in its turn

- **Found by** a review of the promises (a model); it was a known issue with an expected failure.
- **Symptom.** With 15 hosts and 128 shards, a host could miscompute for 17 to 34 steps, where commit 123f9b9 needed 13.
- **Cause.** The verifier computes one sample at a time, and no step waited for one.
- **Fix.** Once a host's turn has passed without a confirmed sample, one of its tasks gets a required audit, preferably on another host. It begins together with the attempt, and ends early if the background sample confirms that host first.
- **Failed attempt.** The background sample still went to the host that had waited longest, which already had its required audit. The verifier then stayed idle, and every step of three hosts without spares took twice as long. It now takes another host.
- **Cost.** A pool without a spare core computes one more round in a step with an overdue host. In the pool simulator, with 15 hosts of 8 cores and 10 workers and the default fraction,
  the mean of 26 steps went from 9.15 to 9.16 s with 128 shards, and from 8.16 to 8.24 s with 120 (one run each).
- **Test.** `test_every_host_is_sampled_at_the_rate_of_the_audit_fraction`, which now counts the hosts' repetitions too and requires each host, and `test_a_faulty_host_changes_at_most_one_turn_of_steps`.
  `test_a_sample_outlasts_the_steps_that_do_not_wait_for_it` forbade this wait. It keeps its limit for a pool with spares, and allows the others one more task in exactly the overdue steps.
