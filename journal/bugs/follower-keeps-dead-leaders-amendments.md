# A follower kept a dead leader's amendments

**Found by** independent testers, which were models.

**Symptom.** A follower had voted for a proposal with an amendment, and was paused during the next election. It then dropped
every plan of the new leader, which had other settings. With the only workers in that lab, the mesh stalled.

**Cause.** `Prepare` was repeated only during a campaign. Nothing else raised the follower's promise before the next proposal,
which needed its shards.

**Fix.** A leader sends `Prepare` to every ready member whose heartbeat shows a lower promise. The model check already
delivers that message at any later time.

**Cost.** One write of the vote file in a member that missed an election.

**Test.** `test_follower_that_missed_an_election_drops_the_dead_leaders_amendments`.
