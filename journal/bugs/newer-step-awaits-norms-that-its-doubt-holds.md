# The newer open step waited for norms that its own doubt held

- **Found by** an independent tester (a model).
- **Symptom.** With `gradient_delay = 1`, all workers were idle and no step committed. `status` showed "the addition and verification of the last sums".
  The pool had no reference norms, after a batch amendment or three steps without workers, and either:
  - it got a dead lab's shards of the older step while it streamed a real outlier of the newer one, or
  - a worker computed NaN in an audit of the newer step.
- **Cause.** Without a reference, the newer step's totals waited for the older step's delivery. A doubt in the newer step held that delivery, and its
  verdict needed those totals. [The check for a deadlock](newer-steps-doubt-deadlocks-older-step.md) did not apply, since workers were free.
- **Fix.** A doubt in a step ends the wait of all its totals (`PoolStep._awaits_reference`), whatever raised it. An assignment that begins
  without a reference streams nothing, and audits its largest terms, as a pool's first step does.
- **Not done.** Counting the waiting totals in `_is_deadlocked` would discard the newer step, and drop its dispute without a verdict.
- **Cost.** Up to two further audits for each assignment of that step. Nothing changes without a doubt.
- **Test.** `test_an_outlier_without_a_reference_is_audited_after_the_older_step_is_reassigned` and the two after it, in `tests/pool/test_overlap.py`.
