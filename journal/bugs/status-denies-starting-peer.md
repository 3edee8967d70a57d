# `status` denied a peer that was starting

- **Found by** an independent tester (a model).
- **Symptom.** "no peer is running" for as long as the peer replayed its steps.
- **Cause.** The status socket opens only after the replay.
- **Fix.** Until then the peer listens on `starting.sock`, which `status` tries first. The metrics port opens before the replay
  too. A first version answered on `status.sock` from a thread, which left a gap at the handover.
- **Cost.** One more file name in the directory.
- **Test.** `test_status_says_that_a_peer_is_starting`.
  The tester's reproduction ran with longer set-up timeouts, since the machine was loaded; its verdict is unchanged.
