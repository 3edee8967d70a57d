# A lab stayed without shards after its uplink had recovered

- **Found by** a tester (a model) as a lead, and reproduced in simulated time.
- **Symptom.** A lab with a slower pool was left out while its uplink was slow, and got no shards again afterwards.
- **Cause.** Its probes were sized by cores. They ended after the step, so they sent nothing, and the link's rate and
  delay never expired.
- **Fix.** The probe of a lab with a slow link is no larger than the share that its pool would get.
- **Cost.** None.
- **Test.** `test_a_slower_pool_computes_again_after_its_uplink_has_recovered`.
