# A lost page of the peer's spilled weights stalled its pool

- **Found by** an independent tester (a model), in an unreleased fix.
- **Symptom.** After failed disk writes, the workers on the peer's machine waited for weights until a restart. No fault was logged.
- **Cause.** The segment's claim number read as 0. Its readers took that for a reused segment, and ignored the peer's announcements.
- **Fix.** When a worker or the verifier reports a lost claim or missing weights, the peer compares its segment's claim number with its own. A difference is a fault of the peer.
- **Cost.** One comparison for each such report: [under 1 µs](../cost-of-correctness-fixes.md#single-operations) a segment.
- **Test.** `test_a_lost_page_of_the_peers_segment_is_a_fault_of_the_peer`, `test_a_lost_page_of_a_samples_weights_is_a_fault_of_the_peer`.
