# Forks from before and after a removal refuse each other (open)

- **Found by** an independent tester (a model).
- **Symptom:** three labs fork, the parent then removes a member, and a fourth lab's `fork` of the same step gets another id.
- **Cause:** the id covers the members that have left the parent since the step, which each lab reads from its own log.
- **Designs that failed, on paper:** an id without those members is unsafe. A recovering voter counts a departed member as
  one that has replied, which holds only if no peer of the fork ever accepts its vote. Giving that credit only if the
  replying members agree is unsafe too, since a leader that is down may have accepted it. Dropping the credit in the late
  lab would accept a key that the parent has dropped.
- **Left to try:** every peer durably adopts the union of the departed members before its first vote.
- **Test:** `test_forks_before_and_after_a_removal_are_one_run`, which is expected to fail.
