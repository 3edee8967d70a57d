# An abandoned history replaces a reported step whose other voter has not logged it

- **Found by** an independent tester (a model), in 3 of 3 runs on real processes with one delayed link, and in 1 of 2 without the delay.
- **Symptom:** a mesh of three returned to its backups of step 2, and two members committed another step 3. The follower reported it, and the leader was killed between its vote and its commit.
  The follower, the only bad disk, then restored a backup of the abandoned step 7. All three trained on from that history, without a warning or an exit.
- **Cause:** peers compare only committed heads. The leader's is in the common prefix, so it contradicts nothing, and its catch-up prefers the fetched record to its vote.
- **Failed attempt:** [withholding an unconfirmed log](lagging-member-copies-abandoned-history.md) left this case, since the leader counted as confirming that log.
  A comparison of votes fixed it unless the voter had rebooted, but was part of [an attempt that stalled healthy meshes](lagging-member-copies-abandoned-history.md#a-fourth-attempt-the-requester-decides-and-votes-are-compared).
- **Fix:** [the fence of a cold start](../log-slots-and-fence.md).
- **Test:** `test_vote_preserves_a_reported_step_beside_an_abandoned_history`.
  Its control, `test_vote_preserves_a_reported_step_beside_a_backup_of_the_same_history`, passes.
