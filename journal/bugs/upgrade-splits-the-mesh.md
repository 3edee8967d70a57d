# An upgrade left approving peers behind

- **Found by** an independent tester (a model).
- **Symptom:** a peer that missed the step, or the last approval, stayed on the old protocol for good. With two labs
  the mesh stopped.
- **Cause:** approvals and steps travelled only over links, which different protocols refuse. An earlier change had
  made the test avoid that order.
- **Fix:** a refused handshake carries the labs' upgrade approvals, and one that a member has applied proves
  the step. Waiting for acknowledgements before upgrading would not have helped a peer that is down. The
  test has its original order again.
- **Cost:** two optional handshake fields, which earlier versions ignore. A late peer of an earlier version must still
  be started with the new program.
- **Test:** `test_peer_that_missed_the_step_and_the_approvals_upgrades`.
- **The first attempt failed:** the handshake carried only the latest approval, which the next one replaces. It now
  lists every applied upgrade.
