# Forks from before and after a removal refused each other

- **Found by** an independent tester (a model).
- **Symptom:** three labs fork, the parent then removes a member, and a fourth lab's `fork` of the same step got another id.
- **Cause:** the id covered the members that had left the parent since the step, which each lab reads from its own log.
- **Designs that failed, on paper:** a recovering voter counts a departed member as one that has replied, which holds
  only if that member never votes.
  - An id without those members, and no agreement on them, is therefore unsafe.
  - So is giving the credit if the replying members agree, since a leader that is down may have accepted the vote.
  - So is adopting the union at any time: late labs and two wiped disks then recover past a quorum that included the member.
  - Members that follow from the fork's step alone would wait for the departed lab at the first start.
- **Fix:** the id omits the departed members, and the peers agree on them at the first start. Recovery replies carry the
  longest list that a peer knows. The first announcement of an incarnation marks each member as absent or present, and
  that mark travels and is stored like an incarnation. Present wins, and makes a voter that had used the credit recover
  again. All peers refuse an absent member's key. `mesh/consensus/departures.py` has the argument.
- **Cost:** a fork that had started before the late lab came keeps the member, and the late lab refuses its key and warns.
  If it refuses too many running members to recover, as 4 of 9, it votes only once one of them has been removed.
  A fork with departed members that ce3ffbc wrote keeps its id, which [this version's differs from](forks-of-two-versions-get-different-ids.md).
- **Tests:** `test_forks_before_and_after_a_removal_are_one_run`, `tests/simulator/test_fork_departures.py`.
- **Open:** a late lab that refuses the keys of 4 of 9 members cannot recover, so `test_late_lab_votes_in_a_running_fork_after_its_parent_has_removed_four_members`
  is expected to fail. On paper, admitting the keys that the running fork counts as present would end it, but would let a key that the parent
  removed for a leak reach that lab.
