# The status named an election instead of two labs' disputed canaries

- **Found by** a review of loosened tests (a model).
- **Symptom:** while two labs' canaries disagreed, each peer's status named "the election of a leader" at over 40 of 150 instants, in simulated time.
- **Cause:** every tie ends with a restore and an election, and the status looked for a dispute only once there was a leader.
- **Fix:** it names a dispute before an election.
- **Cost:** none.
- **Test:** `test_two_labs_that_disagree_commit_nothing_until_they_agree`.
