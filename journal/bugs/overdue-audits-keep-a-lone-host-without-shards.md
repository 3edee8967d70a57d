# Overdue audits kept a lab with one host and a slow verifier without shards

- **Found by** an independent tester (a model), in [an unreleased fix](sample-of-a-host-is-overdue-without-limit.md).
- **Symptom.** If the host's turn was under 8 steps, each of the lab's probes was late.
- **Cause.** The host was overdue at every probe. Only the verifier could repeat its task, and no other lab waits for that.
- **Fix.** Once a required audit has outlasted its assignment, a pool's only machine is sampled in the background. It is overdue again if the
  latest verdict is one turn and 16 steps old.
- **Failed attempt.** Ending that state at a sample that finished within its step. One long step did so, and the lab lost its shards again.
- **Cost.** Such a host can change steps for a turn plus the verifier's time for a task, or two such times, as at commit 4aa466f6. A lone member keeps the bound of one turn
  unless such an audit is cancelled.
- **Checked** once on real processes: with its verifier running a sixth of the time, such a lab delivered 251 assignments in 265 steps.
- **Test.** `test_a_lone_host_with_a_slow_verifier_keeps_its_shards_and_is_sampled`, `test_a_lone_host_is_overdue_again_once_its_slow_verifier_gives_no_verdict`.
