# A permanently stale file handle stalled a peer

- **Found by** a reader of the code (a model).
- **Symptom:** the peer never voted again, although a restart would have repaired it. This was shown with injected errors
  only.
- **Cause:** the disk queue repeated the job on the same descriptor.
- **Fix:** after 60 repetitions, a second apart, the peer exits with status 2 and says to start it again.
- **Cost:** an ESTALE that would have ended later now needs a restart.
- **Test:** `test_disk_queue_ends_the_peer_after_a_permanent_estale`.
