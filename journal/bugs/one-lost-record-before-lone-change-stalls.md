# One lost record before a change to a lone member still stalled the run

- **Found by** an independent tester (a model), on directories of the previous release, which has no snapshot at a change.
- **Symptom:** the peer waited for good if the lost record had committed an amendment of its own step, an amendment
  together with the removal, or the first of two removals, or if an address in `members.toml` had been edited.
- **Cause:** each of three sources of the record's hash had its own few candidates for the amendments and members.
  The step was also computed with the previous record's amendments.
- **Fix:** the step is computed with its successor's amendments, which cannot differ for that step. One function then
  tries every known list of amendments with every known list of members against the hash: the pinned members, those
  of any approval, and the present ones without one.
- **Still open:** a lost record that added a member, once a later change has replaced `members.toml` and the approvals.
  If that member has left again, no intact file has its certificate, so the hash cannot be reproduced.
  `test_lost_addition_of_a_member_that_has_left_is_computed_again` is expected to fail.
- **Cost:** a few hundred hashes of a record. A wrong candidate cannot commit.
- **Test:** the tests in `tests/simulator/test_retrained_steps.py` whose names contain `is_computed_again`.
