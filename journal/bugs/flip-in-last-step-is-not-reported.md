# A bit that flipped in the last step was not reported

**Found by** an independent tester, which was a model, in the simulator only.

**Symptom.** A peer logged that its last snapshot differed from the committed state, but reported no fault and kept the
corrupt state in memory. Nothing wrong was stored or served.

**Cause.** Only the next step's pass checked the result of a step. The simulator flipped no bit during the last one.

**Fix.** A peer checks its state once more after its last step, whether or not a snapshot is due. A snapshot's mismatch is
not itself reported as a fault of the memory, since the disk can cause one too. The simulator flips bits until the last
step has committed.

**Cost.** The state is hashed once more at the end of a run.

**Test.** `test_bit_that_flips_as_the_last_step_commits_is_found`.
