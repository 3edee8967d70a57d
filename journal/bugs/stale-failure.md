# A repaired lab never took late shards of the step in which it had failed

- **Found by** an independent tester (a model).
- **Symptom.** A lab reported a gradient that is not finite, and was restarted with healthy workers while the only other computing lab had
  none. No step committed, and all peers waited for another lab to repeat its shards.
- **Cause.** A `Failure` lasted until its step committed, the other peers relayed it back after a restart, and the leader counted its lab as
  busy for all shards.
- **Fix.** A failure lasts as long as its lab declines to compute those shards again (`OwnResults.abandoned`). Otherwise that lab withdraws
  it, and every peer relays the withdrawal, which also ends a verdict. The leader omits a lab only for the shards on which it has failed.
- **Cost.** [One byte](../cost-of-correctness-fixes.md#single-operations) in each heartbeat, and 9 for each failure that it lists. A diverged step can be computed once more after a
  retraction. In the [mesh model](../cost-of-correctness-fixes.md#new-epochs-in-the-mesh-model), the lab then repeated its 12 failed shards once.
- **Test.** `tests/mesh/test_divergence.py`.
