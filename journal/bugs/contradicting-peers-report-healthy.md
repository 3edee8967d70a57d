# Two peers that contradicted each other both reported healthy or finished

- **Found by** an independent tester (a model).
- **Symptom:** one of two members restored an abandoned history of equal length. Each logged a warning, but both were current, with different checksums.
- **Cause:** one opponent is no majority of two, and a contradiction without a majority had no effect on the status.
- **Fix:** a peer that a member contradicts, and that reaches no majority without such members, is stalled and not current. `status` names them.
- **Cost:** up to three passes over the members for each status, each of [2 µs](../cost-of-correctness-fixes.md#single-operations) with 16 members.
- **Limit:** only the status has changed. Neither peer exits, and the restored one still recovers from the other. Of two histories of different length,
  only the peer with the longer one sees the contradiction.
- **Fixed later,** with [the fence of a cold start](../log-slots-and-fence.md): both peers see the contradiction, and no rejected proposal makes the log call the leader's machine faulty.
- **Failed attempt:** in 89157b98 the restored peer did not recover from a contradicting member, so it got no proposal to reject, and the test below passed.
  That was part of [a change that was undone](lagging-member-copies-abandoned-history.md) for two regressions. It was not tried on its own.
- **Test:** `test_two_peers_that_contradict_each_other_report_a_stall`.
  `test_contradicting_histories_with_equal_weights_blame_no_machine`.
