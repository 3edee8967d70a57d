# A reboot in the seconds of an upgrade stranded a bare majority (partly open)

- **Found by** an independent tester (a model), as a lead. The simulator confirms it with three and four members.
- **Symptom:** only a bare majority has staged the upgrade. One of its machines reboots after the others have executed the new program.
  Its peer starts with the old one, and neither version has a majority.
- **Cause:** the reboot [suspends the upgrade](restored-backup-revives-withdrawn-upgrade.md), so the peer waited for a majority without itself.
- **Fix:** a peer writes the upgrade's sequence to `ready-upgrade` before it reports `ready`, and removes that file when it is no longer ready or
  its lab decides again. A suspended peer with that file counts itself beside the members that are ready or run the new version.
- **Rejected:** following half of the members without that file. Any backup's withdrawn upgrade would then complete a majority.
  Now only one from the time of its readiness can.
- **Cost:** one synced write in the event thread for each upgrade; not measured.
- **Open:** with an odd member count, the peer follows, but cannot recover. That needs (n + 1) / 2 other members of its own version, and
  each version has (n - 1) / 2. It is independent of the suspension. Recovery between two protocols was not built; upgrade one further lab.
- **Tests:** `test_majority_commits_after_an_approver_has_rebooted_during_an_upgrade`, `test_peer_that_reboots_while_it_is_ready_follows_half_of_the_members`.
  `test_majority_of_three_commits_after_an_approver_has_rebooted_during_an_upgrade` is expected to fail.
