# A fork refused a lab whose cap could not hold a later context length

- **Found by** an independent tester (a model).
- **Symptom.** The lab ran in the parent, but exited with status 2 in the fork, whose first start then lacked it.
- **Cause.** `fork` writes the parent's later amendments into run.toml. The checks of the workers' cap and of the peer's budget took those
  that the log lacked for the lab's own proposal.
- **Fix.** A fork's start refuses no amendment for lack of memory. `amend` still refuses a length that the cap cannot hold.
- **Cost.** In a fork, a start no longer reports such an edit of run.toml.
- **Tests.** `test_fork_starts_with_a_later_length_that_exceeds_its_cap`.
