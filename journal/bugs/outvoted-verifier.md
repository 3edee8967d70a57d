# A faulty verifier stayed in use, and then a healthy host was excluded

- **Found by** an independent tester (a model).
- **Symptom.** The verifier's process miscomputed beside two healthy hosts. No step committed while it lived. Once a verifier was right
  again, one of the hosts was excluded.
- **Cause.** Nothing ended that process, so it repeated its own wrong result, and each tie deferred an accusation. The first agreement with
  one host then executed the accusation of the other.
- **Fix.** The process ends after a result that differs from the original, and at every fault of the peer. If two failure domains have
  contradicted the peer's machine, a later agreement executes no deferred accusation. Those hosts stay suspect, so their next tasks are
  audited.
- **Cost.** One more start of the verifier for each mismatch, during which the pool holds its sums. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator),
  where a launch takes 1 s, a faulty worker was convicted after 20.3 s instead of 19.0. With three hosts, the six steps after a fault took 0 or 8.5 s longer, in two seeds.
- **Test.** `tests/pool/test_faulty_verifier.py`.
