# A hung approved program delays a peer's start (open)

- **Found by** an independent tester (a model), as a regression of [the check of approvals](approval-with-updated-program-splits-mesh.md).
- **Symptom:** the first steps came after 62 s instead of 4.
- **Cause:** the start runs the program with `--version` before it opens any link, with a timeout of 60 s.
- **Not tried yet:** [the state "unchecked"](new-upgrade-approval-counts-before-its-check.md) would let that check run in the background.
  The check stays, since the split mesh that it prevents is worse.
- **Test:** `test_peer_trains_while_its_approved_program_hangs`, which is expected to fail.
