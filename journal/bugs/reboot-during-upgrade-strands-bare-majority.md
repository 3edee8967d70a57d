# A reboot in the seconds of an upgrade strands a bare majority (open)

- **Found by** an independent tester (a model), as a lead. The simulator confirms it with three and four members.
- **Symptom:** only a bare majority has staged the upgrade. One of its machines reboots after the others have executed the new program.
  Its peer starts with the old one, and neither version has a majority.
- **Cause:** a rebooted peer must recover, from members of its own version, and its [upgrade is suspended](restored-backup-revives-withdrawn-upgrade.md).
  With an odd member count, neither version has enough other members for that recovery, whichever one the peer runs.
- **Not built:** recovery between two protocols. With an even count, the peer could follow half of the members instead of a majority, but
  a backup's withdrawn upgrade would then be executed without a majority's consent.
- **Workaround:** start every lab's peer with the new version.
- **Test:** `test_majority_commits_after_an_approver_has_rebooted_during_an_upgrade` is expected to fail.
