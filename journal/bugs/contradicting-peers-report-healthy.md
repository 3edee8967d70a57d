# Two peers that contradicted each other both reported healthy or finished

- **Found by** an independent tester (a model).
- **Symptom:** one of two members restored an abandoned history of equal length. Each logged a warning, but both were current, with different checksums.
- **Cause:** one opponent is no majority of two, and a contradiction without a majority had no effect on the status.
- **Fix:** a peer that a member contradicts, and that reaches no majority without such members, is stalled and not current. `status` names them.
- **Cost:** up to three passes over the members for each status, each of [2 µs](../cost-of-correctness-fixes.md#single-operations) with 16 members.
- **Limit:** only the status has changed. Neither peer exits. Of two histories of different length,
  only the peer with the longer one sees the contradiction.
- **Second symptom:** if both had equal weights, a rejected proposal made the log call the leader's machine faulty. A restored peer now
  [does not recover from a contradicting member](lagging-member-copies-abandoned-history.md), so it gets no proposal. A restored volume snapshot still can.
- **Test:** `test_two_peers_that_contradict_each_other_report_a_stall`.
  `test_contradicting_histories_with_equal_weights_blame_no_machine` has the second symptom.
