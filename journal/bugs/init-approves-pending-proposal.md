# `init --founders` cast an approval, and an amendment committed with one approver of three

- **Found by** an independent tester (a model).
- **Symptom.** A founder of a `fork --members` run lost its directory, and ran `init` with another lab's `run.toml`, which had a pending proposal.
  That superseded its own withdrawal.
- **Cause.** A founder of such a fork must approve a list for the first step. `init` saved an ordinary approval for that, with the present time as its
  sequence, however long ago the fork had begun.
- **Fix.** That approval has sequence 1, and a base that precedes every committed list, so it counts for the fork's first step only.
- **Cost.** None.
- **Test.** `test_approval_of_init_counts_for_the_first_step_of_a_fork_only`.
