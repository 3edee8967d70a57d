# A fork of a log that had lost its `members add` committed alone

- **Found by** a tester (a model).
- **Symptom:** the founder's fork had one member and the same id as the other lab's, which had two. It committed steps
  without a majority.
- **Cause:** `fork` ignored a lost record whenever the last intact change of members had left one member.
- **Fix:** it refuses if `members.toml` names a change up to the fork's step, or if the next known change cannot follow
  from the lone member. Otherwise the fork gets an id of its own, so it cannot conflict with another lab's.
  A change in the fork's own step is also read from the snapshot's copy of the record.
- **Cost:** such a fork is refused until the parent's peer has fetched the record, and for good if no member has it.
- **Test:** `tests/peer/test_fork_lost_records.py`.
