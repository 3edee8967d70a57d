# An old machine's copy passed a removal without being superseded

**Found by** an independent tester, which was a model.

**Symptom.** Of four members, b was down while a moved to another machine and recovered, and d was removed. Later a fell back to
its old machine, whose vote hash still matched. It and b fetched the removal from d, and committed second checksums.

**Cause.** A recovery announces its incarnation to a set that meets every majority of the members of that time. Incarnations
travelled only in consensus messages, so peers that fetched a change of members did not inherit them.

**Fix.** Every heartbeat carries the incarnations, and they are adopted from any peer, also a former member. Whoever learns a
change from its voters has their knowledge, and a step is fetched only after its server's heartbeat. A peer logs a change of
members only once the incarnations that it knows are on disk.

**Failed attempt.** Making every peer recover whose `members.toml` is ahead of its log stalled two intact members of three, one
of which had been given the other's new address. It also does nothing if that file is old.

**Cost.** A few bytes for each member in a heartbeat, and up to one tick at a change of members.

**Tests.** `test_old_copy_learns_that_it_is_superseded_from_a_removed_member`; the simulator's `directory_move` with `removal`.
