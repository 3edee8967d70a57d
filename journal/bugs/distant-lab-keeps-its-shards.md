# A lab whose latency only delayed the steps kept its shards

- **Found by** an independent tester (a model).
- **Symptom.** With a round trip of 600 ms to one lab and short steps, the mesh made 30 steps in 20 s, and 384 without it.
- **Cause.** No estimate of a step included round trips.
- **Fix.** Each peer measures from the heartbeats' timestamps the round trip in which it reaches a majority. TCP's own
  measure would end at a proxy. Labs are left out, and a leader resigns, if a nearer majority would halve the step's time.
- **Cost.** One number for each member in every heartbeat.
- **Test.** `test_a_lab_whose_latency_only_delays_the_steps_gets_no_work_until_that_ends`.
