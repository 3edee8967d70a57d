# An abandoned history replaced a reported step whose other voter had not logged it (one form open)

- **Found by** an independent tester (a model), in 3 of 3 runs on real processes with one delayed link, and in 1 of 2 without the delay.
- **Symptom:** a mesh of three returned to its backups of step 2, and two members committed another step 3. The follower reported it, and the leader was killed between its vote and its commit.
  The follower, the only bad disk, then restored a backup of the abandoned step 7. All three trained on from that history, without a warning or an exit.
- **Cause:** peers compared only committed heads. The leader's was in the common prefix, so it contradicted nothing, and its catch-up preferred the fetched record to its vote.
- **Fix:** heartbeats report the vote's step, ballot and hash. A [restored log is withheld](lagging-member-copies-abandoned-history.md) if the highest vote of a recovered majority differs from it,
  and that majority decides the step. A vote alone ends no peer.
- **Cost:** one hash of the accepted record for each heartbeat.
- **Limit:** without a recovered majority, as when the voter has rebooted too, the step is still replaced, since its vote [may be a lost one](lost-vote-contradicts-restored-log.md).
  `test_rebooted_voter_preserves_a_reported_step_beside_an_abandoned_history` is expected to fail. The [open forms](lagging-member-copies-abandoned-history.md#open-forms) of the other bug apply here too.
- **Failed attempt:** withholding by heads alone left this case, since the leader counted as confirming that log.
- **Tests:** `test_vote_preserves_a_reported_step_beside_an_abandoned_history`, which now allows the restored peer's exit, and `test_lost_vote_does_not_contradict_a_restored_log`.
  On real processes, the step was replaced before the fix, and kept with it.
