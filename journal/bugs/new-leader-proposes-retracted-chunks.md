# A new leader proposed the retracted chunks of a dropped proposal

- **Found by** a tester (a model), as a lead in the simulator. It has not been shown with real processes.
- **Symptom.** A lab retracted a proposed step, and the leader stopped before any follower had voted. The next leader inherited no record, and still committed the faulty host's sums.
- **Cause.** A peer that has a record adds its chunks to every epoch, since the record may be chosen. They stayed in that epoch when the record was dropped, so its gradient was complete.
- **Fix.** A leader without a record increments an epoch above 0 that has such chunks. No vote or record changes: such a leader may propose any gradient,
  and it increments the epoch under the same condition when a hold expires.
- **Limit.** Each leader does so once for each step. A member that it does not reach keeps the record, and adds the chunks to every epoch, so without that limit the step could stall for the whole cut.
  Those chunks can still commit, as after any [late retraction](majority-misses-retraction.md).
- **Cost.** A step is computed again if its proposal is dropped in an epoch above 0, even if nobody has retracted that proposal's sums.
- **Tests.** `test_a_new_leader_does_not_propose_the_retracted_chunks_of_a_dropped_proposal` and `test_a_new_leader_replaces_the_chunks_of_a_dropped_proposal_only_once`.
