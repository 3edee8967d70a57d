# A reducer had more children than `fan_in`

- **Found by** an independent tester (a model).
- **Symptom.** Five hosts behind one aggregator were summed by one node, with `fan_in = 2`.
- **Cause.** With fewer reducing hosts than a tree has nodes, `fan_in` was ignored.
- **Fix.** The nodes share those hosts.
- **Cost.** A simulated step of 128 workers behind two aggregators took 24 s instead of 20 s, in one seed. Those of 40 and 64
  workers were no slower. A larger `fan_in` restores the earlier trees.
- **What remains.** If the reducers' memory plans lack the nodes, one node still takes all inputs of a stripe. The only
  alternative is to send the sums to the peer, whose link a large pool would overload.
- **Test.** `test_a_single_aggregator_keeps_to_the_fan_in`.
