# One cut link between the leader and a lab stalled the run

- **Found by** independent testers (models).
- **Symptom.** If the leader reached only labs without workers, nothing committed, although the third lab and a
  follower were a connected majority. With workers everywhere, the cut lab computed nothing.
- **Cause.** A leader plans for the labs that it reaches, and resigned only without a majority.
- **Fix.** Heartbeats carry the number of pools that their sender reaches. A leader resigns when another possible
  leader has reached more for three link timeouts, and campaigns last.
- **A failed attempt.** That alone left the cut lab idle: the old leader still owned chunks, so the lab lagged in every
  step and got no shards. Now a follower that is cut from any lab with workers owns no chunks.
- **A second failed attempt.** Counting every pool made a leader yield repeatedly to a slow member: see
  [slow-member-that-reaches-one-more-pool-leads.md](slow-member-that-reaches-one-more-pool-leads.md).
- **Cost.** One election, and a field in each heartbeat.
- **Test.** `test_a_lab_that_is_cut_from_the_leader_keeps_computing`, and the simulator's `leader_cut` outage.
