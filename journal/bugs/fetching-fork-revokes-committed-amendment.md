# `fork --fetch` of lagging labs revoked a committed amendment

- **Found by** an independent tester (a model).
- **Symptom:** one of three labs was down while an amendment committed, and another was restored from an older backup. Both forked with `--fetch`,
  and the fork trained without the amendment, although no lab had run `amend`.
- **Cause:** a lab without the step's record approved the list of its own log in a plain fork. Such labs were assumed to be a minority, which a restore makes false.
- **Fix:** a lab that has neither logged nor voted for the fork's step approves no list, and `fork` says so. A majority has voted for every committed step,
  so a fork needs no further command while those labs have their data and run it.
- **Cost:** if the first step needs the lagging lab's approval, it waits for that lab's `amend` or `amend --approve`, also in a run without amendments.
- **Limits:** a backup that has the fork's step still approves its own list, which lacks any amendment of a later step.
- **Tests:** `test_restored_lab_approves_no_list_for_a_fork_after_its_log`, `test_lab_that_has_only_voted_for_the_step_of_a_fork_approves_its_list`.
  `test_lab_whose_log_ends_before_the_step_counts_for_the_first_step` expected the implicit approval. It now expects none, and runs a fork whose first step
  needs that lab, waits, and commits after its `amend`. `fork_mesh` in `tests/peer/test_random_access.py` runs that command too.
- **Open:** [`amend --pending` does not explain that wait](pending-counts-unreachable-approver.md).
