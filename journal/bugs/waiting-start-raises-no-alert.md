# A start that waited for its disk raised no alert

- **Found by** an independent tester (a model).
- **Symptom:** no example rule fired. `status` said that the peer was restoring its state, and the dashboard that it did not answer.
- **Cause:** a starting peer answers `/metrics` with only `burstmesh_healthy`, which no rule read.
- **Fix:** the rule `BurstmeshPeerNotStarted`. A thread answers on the starting socket with the disk's error, which `status`, `/health` and the dashboard show.
- **Cost:** none.
- **Tests:** `examples/prometheus/rules_test.yml`, `test_status_names_the_disk_error_for_which_a_start_waits`, `test_page_says_that_its_peer_is_starting`.
