# A faulty host with only held-out shards was never audited

- **Found by** an independent tester (a model).
- **Symptom.** With `evaluation.interval_steps = 1`, one lab got only held-out shards, and no optional sample concluded. Its faulty host
  stayed, and 58 of 61 steps committed a wrong `held_out_loss`, against a bound of 4.
- **Cause.** A held-out task has no backward pass, so its audit must not restart a host's turn. Such tasks were therefore never overdue either.
- **Fix.** Open. Treating them like training tasks would let a forward-only audit restart the turn of a host whose backward pass is faulty.
- **Test.** `tests/pool/test_held_out_audits.py`.
