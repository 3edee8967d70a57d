# Retries on short-lived workers never advanced at small caps

- **Found by** an independent tester (a model), and by the pool's seeds.
- **Symptom.** At the smallest cap, a step was still at its fourth chunk after 151 kills. At caps where no relay
  holds a stripe, simulated steps took up to 2,332 s.
- **Cause.** Two. An attempt could load only one boundary, so it got the gradient and repeated the whole forward
  pass. And it gave up on its checkpoint after 1 s, which a peer's link that is full of weights always exceeds:
  in one seed, none of 159 retries loaded a gradient boundary.
- **Fix.** An attempt's part of the checkpoint budget is at least three boundaries: two to load and one to save.
  After two deaths in a task, a retry waits up to 30 s for the peer's reply.
- **Failed attempt.** Longer lifetimes in the scenario had hidden the second cause. The earlier ones are restored.
- **Cost.** The smallest cap is unchanged, but near it workers hold no boundaries for others. Those go to the peer, and
  a large pool's first attempts save none. Such pools remain slow, since every attempt reads all weights from the peer.
- **Test.** `tests/pool/test_short_lifetimes.py`.
