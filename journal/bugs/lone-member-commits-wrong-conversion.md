# A lone member could commit a step from wrongly converted weights

- **Found by** a model's review; the guarantees listed it as a limit.
- **Symptom:** in the simulator, one changed bit in the weights that the pool received gave a wrong committed step.
- **Cause:** only other labs' digests checked the conversion. The second evaluation repeated the optimizer, but not the conversion that the step's shards had used.
- **Fix:** before it votes, a lone member converts the committed weights again, and compares their digest with the pool's. That also covers the first step after a start or a restore.
  Stored versions need no such check, since the checksum covers them.
  [Every peer's second conversion](peer-faults-that-commit-wrong-steps.md) has since replaced this pass.
- **Failed attempt:** reporting the fault straight to the replica left the wrong digest in the cross-check, so the right one caused a second restore. It now takes the path of a pool's fault.
- **Cost:** one pass that converts and hashes the weights, in each step of a lone member without `gradient_delay`. The pass that has replaced it takes
  [0.33 CPU-seconds](../cost-of-correctness-fixes.md#single-operations) at 355M parameters, and 0.5 ms for the demo's model.
- **Test:** `test_lone_member_finds_its_wrong_conversion`. The simulated pools now report real digests.
