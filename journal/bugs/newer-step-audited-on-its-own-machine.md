# With the gradient delay, the peer's machine audited itself in the newer step

- **Found by** an independent tester (a model).
- **Symptom.** Two local workers miscomputed beside two healthy hosts. A wrong step committed at `audit_fraction = 1`. With NaN, the run
  halted as diverged a second after that host's exclusion.
- **Cause.** `Eligibility` saw only the hosts that may compute the newer step, so it fell back to a sibling worker. A tie there had no
  voters for the same reason. And nothing withdrew the failure that the siblings had agreed on.
- **Fix.** `Eligibility` chooses among all workers. If the chosen ones may not compute the step yet, a result of the peer's machine waits
  without a deadline, and a remote one goes to the verifier. Those workers are a tie's voters. An accusation or a fault of the peer repeats
  the lab's failed shards, which [withdraws the failure](stale-failure.md).
- **Rejected.** Only waiting. A doubt holds the sums of all steps, so the older one would never close. The verifier therefore repeats a
  doubted result at once. It can refute it; if it agrees, the hold ends, and the result still waits for another host.
- **Cost.** In such a pool, a required audit of the newer step's local task begins when the older step closes. In the
  [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator) at `audit_fraction = 1`, the mean step took 16.7 s instead of 16.6, and the longest 28.8 s instead of 24.1.
  At 0.05, both means were 12.3 s.
- **Test.** `tests/pool/test_newer_step_audits.py`, `tests/mesh/test_divergence.py`.
