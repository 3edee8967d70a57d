# The promise check's driver crashed on a peer without `data/`

- **Found by** a soak.
- **Symptom.** A soak ended after 47 minutes with an exception in `damage_disk`.
- **Cause.** A wiped peer can be stopped again before it has created `data/`.
- **Fix.** Wiping, restoring and backing up accept a missing directory.
- **Cost.** None.
- **Test.** `test_peer_without_data_can_be_backed_up_and_damaged`.
