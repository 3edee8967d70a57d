# A lagging peer counted a removed member's approval of an upgrade

- **Found by** an independent tester (a model). By its code, the previous release has the bug too.
- **Symptom:** 3 of 5 labs approved. One was down while another was removed, and the step passed with 2 of 4. It returned,
  upgraded alone during its catch-up, and was refused by all members.
- **Cause:** it took the step from the others' heartbeats, but the members from its own installed state.
- **Fix:** there is no majority while the log or a reachable peer has a later change of members, unless a refused
  handshake has named later members.
- **Cost:** such a peer upgrades only after it has caught up with that change, or has reached an upgraded member.
- **Test:** `test_peer_that_lacks_a_change_of_members_counts_no_majority`.
