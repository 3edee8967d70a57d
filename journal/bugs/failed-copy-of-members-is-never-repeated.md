# A failed write of the copies in `/dev/shm` was never repeated

- **Found by** a model that failed the reads and writes of each file beside `data/`.
- **Symptom:** after one failed write, the copy of `members.toml`, `approvals.json` or `hosts.json` stayed old until the next change or
  start, so it did not reveal a restored backup. An unreadable `creation-id` made a peer accept the members of an earlier
  mesh with the same keys.
- **Cause:** both errors were suppressed.
- **Fix:** the peer repeats a failed copy every second. An unreadable `creation-id` stops the start with an error that names it.
- **Cost:** none. No vote waits for the copies, so a peer that stops while `/dev/shm` refuses them is as after a reboot.
- **Tests:** `test_failed_copy_of_the_members_is_repeated`, `test_failed_copy_of_the_host_evidence_is_repeated`,
  `test_start_names_an_unreadable_file`.
