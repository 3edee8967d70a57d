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
- **A second reading (by a model, reasoned and not tested):** the argument assumes that O still votes after its acknowledgement. O could refuse instead,
  and history 2 would vanish. That alone fixes nothing: the next leader still inherits L's vote, and the refusals would then stall the run.
  To drop that vote it must know that a whole majority has refused it, but its quorum may include only one of them. So each must store the others' refusals
  before the acknowledgement, and recover them after a restore, which is that further round. Only with up to three members might the withdrawal itself carry A's refusal.
- **Rejected:** to wait until the open step commits. A finished or stalled run has no such commit, and a withdrawal is the
  documented way out of one stall.
- **Cost:** none.
- **Test:** `test_withdrawal_names_a_member_whose_proposals_are_unknown`.
