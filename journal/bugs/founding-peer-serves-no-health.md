# A peer that waited for founders served no `/health`

- **Found by** an independent tester (a model).
- **Symptom.** The connection was refused, so the example alerts reported a running peer as down.
- **Cause.** The metrics port opened after the founding.
- **Fix.** The founding opens it too. `/health` gives 503 with the missing founders, and `/metrics` 200 with `healthy` at 0.
- **Cost.** None.
- **Test.** `test_peer_that_waits_for_founders_serves_its_health`.
