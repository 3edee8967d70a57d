# A reducer had more children than `fan_in`

- **Found by** an independent tester (a model).
- **Symptom.** Five hosts behind one aggregator were summed by one node, with `fan_in = 2`.
- **Cause.** With fewer reducing hosts than a tree has nodes, `fan_in` was ignored.
- **Fix.** The nodes share those hosts.
- **Cost.** A simulated step of 128 workers behind two aggregators took 24 s instead of 20 s, in one seed. Those of 40 and 64
  workers were no slower. A larger `fan_in` restores the earlier trees.
- **What remains (open).** If the reducers' memory plans lack the nodes, one node still takes all inputs of a stripe. One gradient
  from n inputs needs at least (n - 1) / (`fan_in` - 1) nodes, and each node needs its own reserve, or reduction can deadlock.
  So with too few nodes, either `fan_in` or the one gradient for each round of attempts must give way.
- **Options that were calculated, and not built.** An aggregator at 2 GB has 8 nodes, and 200 hosts without inbound
  connections need 14. Sending the rest to the peer would give its link about 100 gradients a step instead of one. Reserving
  twice the nodes would take 65 of the 404 MiB that every aggregator has for sums, and smaller caps would still lack them.
  The aggregator receives the same bytes with any tree.
- **Tests.** `test_a_single_aggregator_keeps_to_the_fan_in`, and `test_an_aggregator_with_a_small_cap_keeps_to_the_fan_in`, which is expected to fail.
