# A new lab's copy of a fork's `run.toml` lost the digest of a dropped source

- **Found by** an independent tester (a model).
- **Symptom:** a source had been dropped and deleted before `fork --members`. Another lab's `init` with a new lab's `run.toml`, and that new lab's `amend`
  before its first start, failed with "no file matches".
- **Cause:** `fork` writes a `digest` key for each dropped source, but `init` wrote its copy without any.
- **Fix:** for a fork, `init` keeps the `digest` keys of the sources that no step after the fork's uses.
  `amend` needs no files of those either, also while the lab's log ends before the fork's step.
- **Cost:** none.
- **Test:** `test_founder_of_a_fork_approves_its_list_without_a_dropped_source`.
