# A withdrawal reported plain success, and the change then committed

- **Found by** an independent tester (a model).
- **Symptom:** a leader died after its own vote for an amendment. An approver's `amend --withdraw` succeeded without a caveat.
  The next leader inherited that vote, and the amendment committed.
- **Cause:** the command took the reachable members' proposals for all proposals.
- **Fix:** it names the unreachable members, and says that a proposal of theirs can still commit.
- **Why the next leader must commit it:** leader L has voted for the change and is cut off, A withdraws, and O acknowledges that. In history 1, L's
  proposal never arrives. In history 2 it reaches O just after the acknowledgement, so that the step is chosen. O then stops, and L restarts.
  L and A have equal disks and messages in both. History 2 is an ordinary failover, in which any other record would split the log.
  Only a further round of consensus before the acknowledgement, which records on a majority that L's ballot has chosen nothing, could exclude it.
  The protocol has no such record, and that was not built.
- **Rejected:** to wait until the open step commits. A finished or stalled run has no such commit, and a withdrawal is the
  documented way out of one stall.
- **Cost:** none.
- **Test:** `test_withdrawal_names_a_member_whose_proposals_are_unknown`.
