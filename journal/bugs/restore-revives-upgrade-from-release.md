# A restore revives an upgrade from commit ce3ffbc (partly open)

- **Found by** an independent tester (a model).
- **Symptom:** all labs went back to ce3ffbc. A restored lab ran the withdrawn version, and was refused.
- **Cause:** ce3ffbc sends no decisions in a refused handshake. The copy of the ledger in `/dev/shm` had the withdrawal, but the
  start overwrote it.
- **Fix:** a start merges that copy's decisions about upgrades. The peer then saves the withdrawal and exits, since ce3ffbc
  passes no command to go back to. The next start runs ce3ffbc.
- **Open:** the copy lacks the withdrawal after a reboot, or if the upgraded peer never ran with it. Only ce3ffbc's peers then
  hold it. Their refusal cannot replace it, since members that have not yet upgraded send the same one.
  Counting a staged upgrade only while a marker in `/dev/shm` exists would end it, at the cost of a new `upgrade` after each reboot. That was not tried.
- **Cost:** none.
- **Tests:** `test_restored_peer_goes_back_without_a_note_from_any_member`, and as an expected failure
  `test_withdrawn_upgrade_stays_withdrawn_after_every_member_is_restored`.
