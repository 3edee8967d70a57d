# A failed write of upgrades.toml suspended an upgrade that was due

- **Found by** an independent tester (a model). It was a regression of [the upgrade's marker](restore-revives-upgrade-from-release.md), and never released.
- **Symptom:** one of two labs had a full disk when the upgrade was due, and the other upgraded. After a restart the first reported a reboot
  or a backup, and stayed on the old version, so the mesh stalled.
- **Cause:** applying an upgrade removed the marker before the write of `upgrades.toml`, as a withdrawal must.
- **Fix:** `record_applied_upgrade` removes it after the write.
- **Cost:** a kill between the two leaves the marker of an upgrade that the lab has applied. Its next decision removes it.
- **Test:** `test_upgrade_keeps_its_marker_until_it_is_recorded_as_applied`.
