# A second upgrade approval made the first command run the old version

- **Found by** an independent tester (a model).
- **Symptom:** a service unit that still named version A ran A on a directory that was upgraded to B.
- **Cause:** one file held both the applied and the next upgrade.
- **Fix:** `applied-upgrades.toml` keeps the replaced ones, and any of their versions starts the last program directly,
  so a downgrade makes no loop.
- **Cost:** one more file.
- **Test:** `test_first_command_starts_the_last_applied_program`.
