# Lagging labs of `fork --members` dropped a committed amendment

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom.** Two lagging labs outvoted the one that had the step. The fork's first step revoked the amendment, without any `amend`.
- **Cause.** Each approved the list of its own log, as in a plain fork. There such labs are a minority, but with other members they need not be.
- **Fix.** A lab without the step's record approves no list in such a fork, and `fork` says so.
- **Cost.** That lab runs `amend --approve` if the first step needs it.
- **Test.** `test_lagging_lab_forks_with_the_founders_of_a_fork`.
