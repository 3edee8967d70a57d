# An error that grew over several steps raised its own limit

- **Found by** an independent tester (a model).
- **Symptom.** A lab's only host computed one shard of eight, with an error that grew fourfold a step. Norms of over 1,000 times the median shard's committed without an audit.
- **Cause.** A pool with medians of its own compared only with those, and each unaudited median became the next reference. A constant wrong norm passed too while the true norms fell.
- **Fix.** An assignment of at most half the batch is also limited by the other labs' medians. Any other is limited by the pool's lowest median since its latest confirmed outlier.
  If an audit confirms a task above the other labs' limit, that task raises the limit for its assignment only.
- **Failed attempt.** A confirmed task raised the limit until the pool's own medians fell. Another tester (a model) began a fault right after a real spike,
  and shards of 180 times the median committed in every later step.
- **Limit.** In a lab that is alone or has most shards, a host that computes all of them sets the step's median. If its norms stay constant while the true ones fall, only a canary or a sample finds it.
- **Cost.** A real, gradual rise costs such a lab one audit for each factor of 16. Another lab's tiny medians cost an audit in each step.
  A healthy run of three labs and 150 steps had no hold, before or after. With very unequal answers, the first attempt had 12 to 68% more holds in seven runs, and steps up to 7% longer; with the final form, two labs had 52 and 46 holds in 150 steps of one such corpus, against 20 and 17 without any fix.
- **Test.** `tests/pool/test_outlier_drift.py`.
