# A peer that was catching up at a loss halt never stopped

- **Found by** an independent tester (a model).
- **Symptom.** The others exited 20 s after the verdict, while the peer was fetching from them. It stayed at step 5 of 96.
- **Cause.** The timeout for an unreachable member also applied to one that made progress.
- **Fix.** Heartbeats carry the time of the latest fetched item. A reachable member is awaited until it has the step,
  or has neither fetched nor committed anything for 5 minutes.
- **Cost.** Peers exit later.
- **Test.** `tests/mesh/test_loss_halt.py`.
