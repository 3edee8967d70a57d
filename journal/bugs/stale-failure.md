# A repaired lab never took late shards of the step in which it had failed

- **Found by** an independent tester (a model).
- **Symptom.** A lab reported a gradient that is not finite, and was restarted with healthy workers while the only other computing lab had
  none. No step committed, and all peers waited for another lab to repeat its shards.
- **Cause.** A `Failure` lasted until its step committed, the other peers relayed it back after a restart, and the leader counted its lab as
  busy for all shards.
- **Fix.** A failure lasts as long as its lab declines to compute those shards again (`OwnResults.abandoned`). Otherwise that lab withdraws
  it, and every peer relays the withdrawal, which also ends a verdict. The leader omits a lab only for the shards on which it has failed.
- **Cost.** Two fields in heartbeats. A diverged step can be computed once more after a retraction. Not measured.
- **Test.** `tests/mesh/test_divergence.py`.
