# The only computing host was left out for its slow link

- **Found by** seed 3470 of the pool simulator.
- **Symptom.** The link of the only host with computing workers became slow, beside two dedicated aggregators. The peer received no sum for 347 s, where a step took 29 s.
- **Cause.** The aggregators counted as workers that could replace the host, so it got a verdict and lost its own aggregator. Each of its workers
  then fetched all weights over the slow link. The simulator lengthens this, since payloads in transit keep their slow rate when the fault ends.
- **Fix.** The cost of a host's absence counts only workers that compute.
- **Cost.** None.
- **Test.** `tests/pool/test_aggregator_links.py`.
