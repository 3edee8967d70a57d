# A removal left the run on one disk

**Found by** the simulator (seed 777), after which the case was excluded from it and from the guarantees. Independent
testers, which were models, reproduced it with one bad disk.

**Symptom.** With c stopped, a and b committed steps and then b's removal. b left, and a lost `data/`. The members a and c
tolerate one bad disk, but no copy of those steps was left.

**Cause.** A change of members needed only a majority of the old ones, which could include the member that leaves.

**Fix.** Such a record is chosen only when its voters also are a majority of the new members, where one that joins counts as
a bad disk, as before. A voter holds the whole state. The leader proposes the change only while those voters are ready, so
training continues until then. That condition alone would not do: a voter can stop between the proposal and its vote.

**Cost.** A removal waits while too many remaining members are down. If one stops after the proposal, the step waits for
it, as the next step would have under the new members.

**Tests.** `test_removal_waits_for_a_majority_of_the_remaining_members`,
`test_proposed_removal_is_not_chosen_without_the_remaining_members`, `test_removal_survives_the_loss_of_both_other_disks`.
The simulator again damages the disks of a change's voters as soon as it has committed, and checks the remaining holders.
