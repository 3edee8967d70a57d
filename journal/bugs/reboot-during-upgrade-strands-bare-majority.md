# A reboot in the seconds of an upgrade strands a bare majority (open)

- **Found by** an independent tester (a model), as a lead. The simulator confirms it with three and four members.
- **Symptom:** only a bare majority has staged the upgrade. One of its machines reboots after the others have executed the new program.
  Its peer starts with the old one, and neither version has a majority.
- **Cause:** the reboot [suspends the upgrade](restored-backup-revives-withdrawn-upgrade.md), so the peer waits for a majority without itself.
  It must also recover, from members of its own version. With an odd member count, neither version has enough of them.
- **Failed attempt:** a file recorded that the peer had been ready, and it then counted itself. That cured even member counts, but
  [a backup with that file executed a withdrawn upgrade](ready-backup-executes-withdrawn-upgrade.md), so it was reverted.
- **Not built:** recovery between two protocols.
- **Workaround:** start every lab's peer with the new version.
- **Test:** `test_majority_commits_after_an_approver_has_rebooted_during_an_upgrade` is expected to fail.
