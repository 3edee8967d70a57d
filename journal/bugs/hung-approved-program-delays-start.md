# A hung approved program delayed a peer's start

- **Found by** an independent tester (a model), as a regression of [the check of approvals](approval-with-updated-program-splits-mesh.md).
- **Symptom:** the first steps came after 62 s instead of 4.
- **Cause:** the start ran the program with `--version` before it opened any link, with a timeout of 60 s.
- **Fix:** the check runs in a daemon thread. After 5 s the peer announces "not executable" and starts, and it announces
  the result once there is one. Its exit does not wait for the check either.
- **Rejected:** not to wait at all. Each restart would then either void a good approval or count a bad one for a moment.
- **Cost:** such a start still takes 5 s longer.
- **A hung `--version` process outlived the peer.** It now shares a process group with a shell that kills the group when the peer's pipe closes.
  A parent-death signal would need a full fork of the peer for each check. The test is `test_hung_version_check_ends_with_its_peer`.
- **Tests:** `test_peer_trains_while_its_approved_program_hangs`,
  `test_hung_check_delays_neither_a_withdrawal_nor_a_later_approval`.
