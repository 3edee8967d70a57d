# A restore revives an upgrade from commit ce3ffbc

- **Found by** an independent tester (a model).
- **Symptom:** all labs went back to ce3ffbc. A restored lab ran the withdrawn version, and was refused.
- **Cause:** ce3ffbc sends no decisions in a refused handshake. The copy of the ledger in `/dev/shm` had the withdrawal, but the
  start overwrote it.
- **Fix:** a start merges that copy's decisions about upgrades. The peer then saves the withdrawal and exits, since ce3ffbc
  passes no command to go back to. The next start runs ce3ffbc.
- **Incomplete at first:** that copy lacks the withdrawal after a reboot, and so do the members if all are restored. A staged upgrade
  now counts only with a link in `/dev/shm` that names its sequence, and that a withdrawal removes. Without it the peer offers nothing,
  and only follows a majority that already runs the version. Root uses the link of the directory's owner, or `sudo burstmesh upgrade`
  for a stopped peer would have been suspended.
- **Rejected:** letting a member vouch for the upgrade. A restored member that has recovered looks like any other.
- **Cost:** a lab whose machine reboots between `upgrade` and the step must repeat the command to count toward the majority.
- **Tests:** `test_restored_peer_goes_back_without_a_note_from_any_member`, `test_withdrawn_upgrade_stays_withdrawn_after_every_member_is_restored`,
  `test_lone_members_backup_does_not_revive_a_withdrawn_upgrade`, `test_rebooted_lab_completes_a_majority_only_if_it_stages_again_but_follows_one`.
