# A slow lab with the only workers lost every repeat

- **Found by** an independent tester (a model), by reading `find_slow_contributors`. It was never released.
- **Symptom:** one of four labs turns slow within a step, and the others lose their workers after computing their own shards.
  The step never committed: 96 plans in 500 simulated seconds, with a slow link or a slow peer.
- **Cause:** the slow lab's shards went to labs without workers. It was idle then and got their repeat, which the next tick removed, since it was still slow.
- **Fix:** an assignment that overlaps an earlier one of the plan does not make its lab a slow contributor. The step takes 66 s more at a tenth of the link.
- **Test:** `test_a_slow_lab_finishes_the_step_if_the_others_lose_their_workers`.
