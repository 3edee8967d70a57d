# A lagging member copied an abandoned history (open after a change of members)

- **Found by** an independent tester (a model).
- **Symptom:** a mesh of three returned to its backups, and two members committed other steps. One of them then restored a backup of the abandoned history.
  The third copied that history from it, and the peer with the committed steps exited with status 2.
- **Cause:** the lagging member's head is in the common prefix, so it contradicts neither. A catch-up took any member's records as committed.
- **Fix:** `mesh/replication/head_comparison.py`. A peer that distrusts its disk serves no records until a recovery quorum shares its history.
  That quorum intersects every majority, so it includes a member with the committed steps. A recovery reply of a contradicting member does not count.
  Only the longer log can compare two heads, so heartbeats carry that result to a member that is not ready. The vote state keeps the confirmation over a mere restart.
- **Failed attempts:**
  - Serving nothing until the recovery. The stale peer recovered from the others, since recovery compared only step numbers, and then served its history.
  - Keeping the confirmation in memory. A new member that restarted before its recovery was stored then served nothing, which an existing test showed.
  - Withholding from every member. Of 150 simulated meshes that were restored from backups of different ages, 9 more stalled. The holder's quorum
    included members that link to it only after they have fetched a change of members, which only it could serve.
- **Still open:** so a peer that nobody contradicts serves its log while a connected member lacks its last change of members, and that member can copy an abandoned history.
  By reasoning, not tested: a member that has only voted for the first new step contradicts nothing, and a peer that is no member in its own history serves at once.
- **Cost:** after a restore or reboot, a lagging member copies nothing from that peer until the peer's quorum is connected. Without that quorum the peer cannot vote either.
  If a contradicting member is needed for a recovery, the recovery waits until its `data/` has been moved away.
  A heartbeat has one more byte, and an entry for each member that is not ready. A recovering peer reads its log once for each new head of a member behind it.
- **Measured:** 400 simulated meshes that began with 2 to 5 members, most with changes of members, all restored from random backups or wiped, and started within 3 s.
  Each ran with and without the withholding, and all had the same outcome in both: 303 resumed, a median of 0 s and at most 5 s later.
  In both, 92 stalled wholly or partly within 40 s, and 5 found a split history. Those were not diagnosed; no operator copied a later `members.toml` in them.
- **Tests:** `tests/simulator/test_abandoned_histories.py`, and with real processes `test_lagging_member_follows_the_committed_history_beside_an_abandoned_one`.
  `test_lagging_member_copies_no_abandoned_history_with_a_change_of_members` is expected to fail.
