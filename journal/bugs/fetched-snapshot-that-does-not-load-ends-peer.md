# One corrupt read of a fetched snapshot ended the peer

- **Found by** a model's review.
- **Symptom:** a traceback, after the download had been verified.
- **Cause:** `install_snapshot` asserted that the file loads.
- **Fix:** the peer reports a fault, restores its earlier state, and fetches the snapshot again.
- **Cost:** a second download in that case.
- **Test:** `test_peer_fetches_a_snapshot_again_that_does_not_load`.
