# A peer that was catching up missed the halt for a gradient that is not finite

- **Found by** an independent tester (a model).
- **Symptom.** The others exited 1 s after their verdict. It kept running at an earlier step, and printed no advice.
- **Cause.** Only [the loss halt](lagging-peer-misses-loss-halt.md) waited for such a member.
- **Fix.** Both halts use `CatchUpTracker`.
- **Cost.** Peers exit later.
- **Test.** `tests/mesh/test_divergence.py`.
