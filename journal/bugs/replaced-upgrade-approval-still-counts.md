# The check of a new upgrade approval left the tally wrong

- **Found by** an independent tester (a model), as regressions of [that check](new-upgrade-approval-counts-before-its-check.md).
- **Cause:** an approval and the announcement of its check travel separately, and the tally ignored their order.

| Symptom | Fix | Test |
|---|---|---|
| A lab postponed its upgrade 1 to 3 s before the step. Its old approval counted during the check, and one of two peers upgraded | The peer announces the new sequence when the check begins | `test_new_approval_is_announced_before_its_check_ends` |
| A peer was killed between a passed check and the approval's replication. That validated its old, failing approval | A later announced sequence supersedes an open approval | `test_announcement_of_a_later_approval_supersedes_the_known_one` |
| A paused approver missed a passed check, and did not follow an upgrade of three labs of five | Once a member has upgraded, an earlier approval's failed check is ignored | `test_failed_check_of_an_earlier_approval_does_not_prevent_following` |
| `upgrade` confirmed an approval whose slow check had not passed | It reads the peer's uncounted approvers | `test_upgrade_command_reports_an_uncounted_approval` |
| `upgrade` said that an approval was not passed on, although the peer had upgraded with it | It reads the applied approval | `test_upgrade_command_has_no_caveat_if_the_peer_upgrades_at_once` |

- **Failed attempt:** a check that had begun was announced like a failed one. Another tester (a model) showed that a peer which was
  cut off before the result did not follow. It is now marked as pending: `test_pending_check_does_not_prevent_following`.
- **Cost:** if a peer stops during the check of a repeated approval, neither approval counts until its next start. `upgrade` says so.
