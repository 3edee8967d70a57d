# With a corrupt end of the log, `batch` wrote wrong tokens

- **Found by** an independent tester (a model).
- **Symptom:** the last 4 KiB of a member's log were corrupt, and held an amendment. `batch` wrote other tokens than the step had trained on, and `amend --list` omitted the amendment, both with status 0.
- **Cause:** the readers of amendments took the last intact entry for the log's end.
- **Fix:** `amend --list`, and every command that loads the run of a peer's directory, exit with status 2 if the log has a corrupt tail or ends before the vote's committed step.
  A start does not check that, since it repairs the log. Nor does `fork`, which rescues such a directory, and whose first step needs a majority for one list.
- **Cost:** those commands, and the corpus check of `doctor`, wait until the peer has fetched the steps again. They read the log once more.
- **Test:** `test_commands_report_a_log_that_has_lost_its_end`.
- **Incomplete at first:** an independent tester (a model) got the same wrong tokens with two corrupt `identity` files, which counted as a directory
  without steps, and with a lone member's backup beside the later snapshot from which it resumes. Both are refused now, as by `log`:
  `test_commands_report_a_lone_members_log_that_ends_before_its_snapshot`.
