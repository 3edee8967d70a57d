# `fork` omitted the amendment of a corrupt last record

- **Found by** an independent tester (a model).
- **Symptom:** one bit flipped in a member's last record, which had committed an amendment. A fork from an earlier step named no damage,
  and trained that step with the earlier learning rate.
- **Cause:** `fork` approved the list of the shortened log. It is the rescue for such a log, so it had no check for a lost end.
- **Fix:** with a lost end, `fork` logs a warning, and takes the list from the lab's accepted record if that is later than the log.
  If the directory holds an unwithdrawn approval of yet another list that a lost step could have committed, or its approvals are corrupt, the fork approves
  no list. Its first step then waits for `amend`, or for a majority of other labs.
- **Rejected:** a refusal, which blocks the rescue; and approving no list after every lost end, which adds a command to runs without amendments.
- **Limits:** the accepted record may not have been chosen, but a majority had approved its list. An intact, older backup shows no lost end.
- **Open:** a directory that has neither the vote nor an unwithdrawn approval only gets the warning:
  `test_fork_repeats_an_amendment_whose_record_vote_and_approval_are_lost` is expected to fail.
- **Failed attempt:** counting withdrawn approvals made the fork wait that a lone member's error advises
  (`test_member_without_a_record_names_a_fork_that_works`).
- **Cost:** `fork` reads the log once more for each peer.
- **Tests:** the three `test_fork_*` in `tests/peer/test_damaged_log_amendments.py`.
