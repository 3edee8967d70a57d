# The peer of `fork --fetch` needed the deleted base model

- **Found by** an independent tester (a model).
- **Symptom:** it exited with status 2 instead of fetching the step.
- **Cause:** a start without a snapshot created state 0, both for its hash and as the state to begin with.
- **Fix:** in a fork of several members after step 0, no gradient of step 1 exists, so no step uses state 0. If the model is
  unavailable, the hash comes from `identity` and the state is zeros until the snapshot arrives. `fork --fetch` now also
  writes `identity` for a lab whose log ends earlier. A lab that has lost all of `data/` has no hash, and still needs the
  model.
- **Cost:** none measured.
- **Test:** `test_fetching_fork_needs_no_base_model`.
