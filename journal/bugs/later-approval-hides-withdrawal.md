# A later approval hid a withdrawal from a restored peer

- **Found by** an independent tester (a model).
- **Symptom:** all labs went back and approved a corrected release. A restored lab ran the withdrawn version, and was refused.
- **Cause:** the peer went back only if its lab's latest decision was the withdrawal itself.
- **Fix:** any later decision that was made with a replaced version shows that the lab went back.
- **Cost:** the lab approves the corrected release again, since the backup does not name its program.
- **Test:** `test_restored_upgrade_follows_the_latest_decision`.
