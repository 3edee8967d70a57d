# A backup from the seconds before an upgrade executed it after its withdrawal

- **Found by** an independent tester (a model). It was an unreleased regression of commit 026391e5.
- **Symptom:** a lab withdrew its upgrade, and restored a backup in which its peer had been ready. A lone member then upgraded by itself,
  and one of two members followed the other.
- **Cause:** with the file `ready-upgrade`, a suspended peer counted itself toward the majority.
- **Fix:** that commit is reverted. Requiring another member with the new version would cure only the lone member: for one of two, such a
  backup after a reboot equals the directory for which the file was meant.
- **Cost:** [a reboot during an upgrade](reboot-during-upgrade-strands-bare-majority.md) stalls a bare majority again with an even member count.
- **Test:** `test_lone_member_that_was_ready_does_not_upgrade_without_its_marker`.
