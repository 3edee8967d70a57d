# A start that waited for its disk raised no alert

- **Found by** an independent tester (a model).
- **Symptom:** no example rule fired. `status` said that the peer was restoring its state, and the dashboard that it did not answer.
- **Cause:** a starting peer answers `/metrics` with only `burstmesh_healthy`, which no rule read.
- **Fix:** the rule `BurstmeshPeerNotStarted`. `status` and the dashboard list the disk among a start's possible waits. Only the log says which one applies.
- **Cost:** none.
- **Tests:** `examples/prometheus/rules_test.yml`, `test_page_says_that_its_peer_is_starting`.
