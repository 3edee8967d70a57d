# A replaced version could approve an upgrade

- **Found by** an independent tester (a model).
- **Symptom:** after the old `upgrade` command was repeated, the old `--withdraw` succeeded, but a restart ran the new version.
  An approval of the next upgrade by the old command counted, but its peer never executed it.
- **Cause:** `upgrade` accepted an approval from a version that the directory had left, and `--withdraw` withdrew only that.
- **Fix:** it refuses, and names the program to use. A replaced version's `--withdraw` always withdraws its applied upgrade.
- **Cost:** none. The command of commit ce3ffbc has no such check.
- **Test:** `test_replaced_version_cannot_approve_but_can_withdraw`.
