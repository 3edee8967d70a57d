# `plan --simulate` crashed for a small model

- **Found by** an independent tester (a model).
- **Symptom:** a ViolationError traceback.
- **Cause:** its timeout was a multiple of the predicted step, which was shorter than an election.
- **Fix:** a step counts as at least a second there.
- **Cost:** none.
- **Test:** `test_simulation_of_a_step_that_is_shorter_than_an_election_ends`.
