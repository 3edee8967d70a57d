# A second upgrade approval hid the first upgrade from commit ce3ffbc

- **Found by** an independent tester (a model), as a lead.
- **Symptom:** a service unit that still named ce3ffbc ran that version on the upgraded directory.
- **Cause:** it reads only `upgrade-approval.toml`, which the next approval replaced. Its `upgrade --withdraw` also left
  `applied-upgrades.toml` in force.
- **Fix:** an applied upgrade stays in that file until the lab goes back to its old version, and later decisions go to
  `next-upgrade-approval.toml`. A withdrawal ends the history at its upgrade, whichever version wrote it.
- **Cost:** one more file. ce3ffbc starts the first upgrade's program, so that must stay installed while a unit names ce3ffbc.
- **Test:** `tests/peer/test_next_upgrade.py`.
