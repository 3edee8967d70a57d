# A lost vote stalled a mesh with one history

- **Found by** an independent tester (a model), on real processes. It was a regression of [the comparison of votes](abandoned-history-replaces-voted-step.md), and was never released.
- **Symptom:** one of three members stopped after a vote that the others then outvoted. Those two were copied to another path, or rebooted and upgraded. All three stalled, and the two reported a contradiction.
- **Cause:** the comparison ignored the logs and votes of restored peers, so the lost vote was the highest one left. A vote state of an earlier release also counted as restored after a reboot.
- **Fix:** only the highest vote of a majority of recovered members counts. That majority intersects the voters of a chosen record, so its highest vote has that record's value, unless one of them has logged the step.
  A vote state without a `data_id` never counts as restored.
- **Rejected:** counting the step that a majority has logged misses a member that has only voted for it, or whose disk is empty.
- **Cost:** a rebooted voter no longer protects its vote from an abandoned history, and a backup of an earlier release is served at once. Both behave as in the last release, and have tests that are expected to fail.
- **Tests:** `test_lost_vote_stalls_no_majority_that_needs_recovery` and `test_lost_vote_is_not_reported_as_a_contradiction_while_a_member_is_down`.
