# A fork from the step of a `fork --members` got the abandoned run's members

- **Found by** an independent tester (a model).
- **Symptom.** If that step had changed the parent's members, the new fork trusted their keys, and never trained.
- **Cause.** `fork` took the members from the step's snapshot, although the founders had replaced them at that step.
- **Fix.** Like the log, it ignores the members of a record up to the founding step.
- **Cost.** None.
- **Test.** `test_fork_from_the_founding_step_has_the_founders`.
