# `amend` misreported its approval when the log moved

- **Found by** an independent tester (a model), who saw "too late to withdraw" once. Tests then reproduced three forms.
- **Symptom:** while the peer had voted for another lab's list, `amend` saved a valid approval and exited with that
  error, about a list that had been committed long before. If the lab's previous list committed during the scan of new
  files, the error did not say that the new approval was void. If another list or `from_step` did, it reported success.
- **Cause:** any difference between the vote and the log counted as a recent commit, and the log was read only before the scan.
- **Fix:** only a commit since the command read the log counts. The command reads it again after the scan, and refuses a
  lapsed list before it saves anything. If the previous list commits even later, the error says to repeat the command.
- **Cost:** none.
- **Tests:** `test_vote_for_another_list_does_not_make_an_approval_a_late_withdrawal`,
  `test_approval_that_lapses_during_the_scan_is_refused`.
