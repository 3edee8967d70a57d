# A partial first assignment was the reference for outliers

- **Found by** reading the code, after a tester's (a model's) lead, and then shown in the pool simulator.
- **Symptom.** A host that ran all tasks committed gradients 30 times too large, in a step after its pool's first.
- **Causes.** A first assignment of only some chunks, as after a restart or a repeat of another lab's shards, counted as a reference, although the other chunks had none.
  And a previous step with only a loss, as with held-out shards, hid the gradient norms of an earlier assignment of the same step.
- **Fix.** The first medians must be of all chunks; until then the pool audits its largest terms. The reference takes each chunk from the previous step, or else from this one.
- **Not real.** A cancelled first assignment, or one of only held-out shards, already led to that audit.
- **Test.** `test_a_first_assignment_of_few_chunks_is_no_reference_for_the_others`.
