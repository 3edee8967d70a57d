# A resumed worker mapped another step's weights

- **Found by** an independent tester (a model).
- **Symptom.** With a gradient delay, a worker was paused before it read an announcement of shared weights. Their owner computed the older step in that segment and returned. The worker resumed during the second transfer, and a wrong step committed, or its healthy host was excluded.
- **Cause.** A reader checked only the segment's generation, which an owner can enter twice. The hash after use passed, since the owner had rewritten the chunks by then.
- **Fix.** Each claim of a segment has a new number, in its table and in `SharedWeights`. A reader checks it when it maps a chunk, and before it uses any result. The name under which a receiver verifies weights for a sender includes it too.
- **Cost.** Pool protocol 9. One read of each mapped segment's table for each batch of sums, boundary and report: [1 µs](../cost-of-correctness-fixes.md#single-operations) a segment, also at
  355M parameters.
- **Test.** `test_an_announcement_is_refused_after_a_return_to_its_generation`, and `test_model_check_finds_the_bug` with `identify_claims_by_generation`.
