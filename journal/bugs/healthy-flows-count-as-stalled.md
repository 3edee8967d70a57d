# Healthy flows counted as stalled

- **Found by** the pool simulator's seeds.
- **Symptom.** At a cap that holds only a window of weights, nine healthy workers got `flow_stalled` at once, and talked only to the peer for the rest of the step.
- **Cause.** Progress was counted only between two reports whose backlogs overlap. A flow with a small window delivers its whole backlog between two.
- **Fix.** That counts as progress too, for the flows that wait at the same server.
- **Failed attempt.** Counting it for all flows let other workers' sums postpone the detection of a relay that serves nobody.
- **What remains.** About 1 seed in 100 without a link fault has a `slow_link` verdict, which lasts until the next probes. In the five traced seeds,
  a host's link was saturated beside a faster aggregator, or held the simulator's queue of payloads for dead workers, or a remote aggregator that no task needed
  waited behind the peer's link. Without any verdict, five such seeds take 327 s in all instead of 334 s, and no sum depends on one, so the rule is unchanged.
  One other traced `flow_stalled` was true: the simulator had stalled a job.
- **Protocol errors** in these seeds are no bug. In the two that were traced, an injected bit flip in a retained sum made it malformed, and its receiver refused it.
- **Test.** `test_a_flow_that_stands_still_is_no_stall_while_whole_backlogs_of_another_arrive`.
