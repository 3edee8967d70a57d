# A remote pilot that connects long after a local one gets no wait (open)

- **Found by** an independent tester (a model), in 2 of 2 runs on real processes.
- **Symptom:** the workers of a local pilot and the verifier shared a fault. At `audit_fraction = 1`, a wrong step committed about 4 s after a remote pilot had connected, before its first worker was ready.
- **Cause:** only the first pilot's connection starts [the wait of 30 s](local-pilot-ends-wait-for-remote-pilot.md), even if that pilot is local.
- **Not tried:** renewing the deadline whenever a pilot's link opens, until a remote worker has been ready.
- **Test:** `test_peer_machine_waits_for_a_remote_pilot_that_connects_late` is expected to fail.
