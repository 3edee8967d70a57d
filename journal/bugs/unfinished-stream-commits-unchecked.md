# The first chunks of an unfinished stream committed without the test of their whole norm

- **Found by** an independent tester (a model). The case of an amendment was found in the code, and shown in the simulator.
- **Symptom.** A worker whose gradient exploded was paused after its first chunks. Another lab supplied the rest, and the step committed.
- **Cause.** A lab released its hold whenever its stream ended: when others completed the gradient, when the plan dropped the assignment, or when an amendment closed the step.
- **Fix.** Each epoch counts this lab's open streams, and only an assignment's last sum lowers that count. If a counted stream cannot go on, the lab starts a new epoch.
  No stream begins while another assignment overlaps its shards. A lab that has finished repeating a streaming lab's shards starts that epoch before it sends them, and every lab keeps its work and sends it again.
- **Failed attempt.** The late lab started the epoch as soon as its shards were repeated. If it then finished first, the modelled step took 40.2 s instead of 35.4 s.
- **Options that lost,** by reasoning. Keeping the hold until the stream ends undoes the repeat. A new epoch once the gradient is complete makes every lab compute the step again; that remains only for a race.
- **Cost.** If a repeat overtakes a stream, the step's sums are exchanged again. A repeat computes all chunks, and its sums leave together. In the
  [mesh model](../cost-of-correctness-fixes.md#new-epochs-in-the-mesh-model), a step in which one lab's stream stops took 64 to 65 s instead of 57 to 58. Without a fault, the mean of 90
  steps was unchanged.
- **Test.** `tests/mesh/test_holds.py`. Its test that a late lab releases its sums required the bug, and now requires the opposite. Two tests of a blocked gradient now deliver all sums, since a repeat ends a partial stream's epoch.
