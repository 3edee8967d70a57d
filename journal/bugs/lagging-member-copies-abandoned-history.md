# A lagging member copies an abandoned history (open)

- **Found by** an independent tester (a model).
- **Symptom:** a mesh of three returned to its backups, and two members committed other steps. One of them then restored a backup of the abandoned history.
  The third copied that history from it, and the peer with the committed steps exited with status 2.
- **Cause:** the lagging member's head is in the common prefix, so it contradicts neither. A catch-up takes any member's records as committed.
- **Failed attempt:** a peer served no fetch until it had recovered. In the simulator, the lagging member then copied nothing while the third peer was down.
  But once that one started, after any of five delays from 0 to 10 s, a peer of the committed history still exited.
  Recovery compares step numbers and not records, so the stale peer can recover from the others, and then serves its history.
- **Not built, for lack of time:** a head hash in each recovery reply, so that a reply from another history does not count, together with that refusal.
  It needs tests that every ordinary recovery still completes.
- **Test:** `test_lagging_member_copies_no_abandoned_history` is expected to fail.
