# A withdrawal reported plain success, and the change then committed

- **Found by** an independent tester (a model).
- **Symptom:** a leader died after its own vote for an amendment. An approver's `amend --withdraw` succeeded without a caveat.
  The next leader inherited that vote, and the amendment committed.
- **Cause:** the command took the reachable members' proposals for all proposals.
- **Fix:** it names the unreachable members, and says that a proposal of theirs can still commit. That it commits is necessary:
  a new leader cannot tell such a vote from part of a majority.
- **Rejected:** to wait until the open step commits. A finished or stalled run has no such commit, and a withdrawal is the
  documented way out of one stall.
- **Cost:** none.
- **Test:** `test_withdrawal_names_a_member_whose_proposals_are_unknown`.
