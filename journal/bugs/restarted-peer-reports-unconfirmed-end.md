# A restarted peer reported an extended run as finished

- **Found by** an independent tester (a model).
- **Symptom:** `state` was `finished` at step 10, while the unreachable majority had committed step 21.
- **Cause:** a recovered peer that knew of no extension needed no confirmation.
- **Fix:** a peer that has committed no step since its start needs a majority's confirmation.
- **Cost:** alone, a restarted member of a finished run reports "stalled: no majority".
- **Test:** `test_restarted_peer_reports_no_end_that_a_majority_has_not_confirmed`.
