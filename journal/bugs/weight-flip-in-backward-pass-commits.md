# A weight that changed during the backward pass gave a wrong step

- **Found by** an independent tester (a model).
- **Symptom.** At a small cap, one flipped bit changed several sums before its own chunk was checked. The host was found, and the step committed. The same held for the peer's copy, for PyTorch's stages, and for weights that are not resident.
- **Cause.** The verifier assumed that a sum depends only on the chunks emitted so far. Recomputation, a task's other shards and PyTorch's copies read whole stages. Weights that did not fit were hashed only on receipt.
- **Fix.** The executor hashes the chunks of every such use before any sum or boundary that depends on it.
- **Cost.** One more hash of a stage's weights for each recomputation and further shard, and two in all if the weights are not resident. Not measured.
- **Test.** `test_no_sum_from_changed_weights_passes_the_checks`.
