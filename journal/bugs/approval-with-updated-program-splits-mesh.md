# An approval counted after its program had changed (partly open)

- **Found by** an independent tester (a model).
- **Symptom:** 3 of 4 labs approved an upgrade, and one then updated its new installation. The other two upgraded, and no
  step committed.
- **Cause:** a peer checked the program only once the upgrade was due, and did not tell the others of a failure.
- **Fix:** it also checks at its start and every 60 s, logs a failure, and
  [announces the result](uncounted-approval-counts-after-link-loss.md).
- **Rejected:** to withdraw the approval, since a check also fails during a reinstallation or an outage of a file server.
- **Cost:** while an approval is open, the peer runs `--version` (about 1 s of CPU) every 60 s, and starts that much later.
  A repaired program counts only after the next check.
- **Open:** a program that changes after the last check before the step, or while its peer is down, still counts. A later
  check only shortens that interval; none was tried.
- **Tests:** `test_approval_with_a_deleted_program_does_not_count`, `test_running_peer_announces_a_deleted_program`.
  `test_program_that_was_deleted_after_its_last_check_does_not_count` is expected to fail.
