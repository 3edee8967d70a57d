# `amend --pending` counts an unreachable approver while a fork's first step waits (open)

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom:** of three labs, one forked with `--fetch` and a log that ended before the step, and another's peer stopped before the first step.
  That step waited until the lagging lab ran `amend --approve none`. Meanwhile `amend --pending` printed "approved by 2 of 3, needs 2".
- **Cause:** the lagging lab [approves no list](fetching-fork-revokes-committed-amendment.md), and only reachable approvers count for a step. `--pending` lists all of them.
- **Why it stays:** the wait prevents the loss of a committed amendment. `fork` warns that the first step may wait, and `status` names the cause.
  Naming unreachable approvers in `--pending` was not tried.
- **Test:** `test_pending_names_an_unreachable_approver_of_the_first_step_of_a_fork` is expected to fail.
