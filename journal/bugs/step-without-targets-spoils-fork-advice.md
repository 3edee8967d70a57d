# A step without targets made a diverged run advise giving up its healthy steps

- **Found by** an independent tester (a model).
- **Symptom.** Step 2 had no target. After a later divergence the advice named step 1 as the last healthy one.
- **Cause.** `find_healthy_step` counted that step's loss of 0 in its lowest median.
- **Fix.** It omits such steps, like the loss guard.
- **Cost.** None.
- **Test.** `tests/peer/test_fork.py`.
