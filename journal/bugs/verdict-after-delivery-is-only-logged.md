# A verdict after the delivery of a host's sums was only logged

- **Found by** a developer (a model), while fixing the sums of excluded hosts.
- **Symptom.** A pool delivered one assignment of a step. A later assignment, or early work on the next step, convicted a host that had worked on the first. The step was still uncommitted, but committed with that host's unconfirmed sums.
- **Cause.** A verdict could reject only the assignments that the pool still held. The mesh could not retract a sum.
- **Fix.** The all-reduce of each step has an epoch (`mesh/epochs.py`). The pool remembers whose unconfirmed terms it has delivered for two steps. When one of those hosts becomes suspect or excluded, the peer increments the epoch, and heartbeats relay it. Every peer then drops that step's sums, finished chunks and early weights, and ignores messages of other epochs. A restarted peer cannot know what its previous process delivered, so its first accusation retracts the two steps after the one that it started from.
- **Termination.** The pool audits every attempt at a step that it has retracted, and only an exclusion retracts that step again. Otherwise a run that diverges in step k+1 could retract step k without end, since each range error makes a host suspect.
- **Not built.** Holding the sums until no audit is open misses verdicts from a later assignment or step. Retracting one lab's sums alone would need every other lab's, which are released once their chunk is finished.
- **What remains, and why.** A record that a leader has proposed before the retraction reaches it can commit.
  1. Take three members. A proposes record R, and A and B accept it. A may then report the step as committed. Meanwhile C's pool convicts a host, and every message from A is delayed.
  2. B and C cannot tell this from a run in which A's own vote was never written. If they replaced R, the first run would have two committed records for one step. So a record that any member may have accepted must stay the step's only candidate, as in Paxos.
  3. Waiting for C's consent before a proposal only moves the window, since the verdict can follow the consent. It would also let one dead lab stop a majority.

  For the same reason, a retraction is late if its peer is cut off, or dies before any member has heard it (restart-forgets-retraction.md). Only `audit_fraction = 1` prevents all of these, since no unconfirmed sum is then delivered. The peer logs the step in each case.
- **Cost.** Every lab computes a retracted step again, and the retracting lab audits all of its attempts. An accusation that proves false costs the same. Four mesh messages have a new field.
- **Test.** `tests/simulator/test_retraction.py`, `tests/pool/test_late_accusations.py`.
