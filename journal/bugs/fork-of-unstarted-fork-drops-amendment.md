# The fork of an unstarted fork approved a list without a later amendment

- **Found by** a developer (a model), from a lead.
- **Symptom:** a fork approved no list, since a corrupt record may have committed an amendment. A fork of that fork approved the empty
  list without a warning, and its step 4 had another checksum than the first parent's.
- **Cause:** `fork` took the list from its parent's log. The log of an unstarted fork ends at its step, so the later amendments, or the
  doubt about them, are only in its approval.
- **Fix:** if the parent is a fork that has logged no step of its own, `fork` approves the log's list only if the lab approves it there too.
  Otherwise it approves none, marks `run.toml`, and prints the list that the lab does approve.
- **Rejected:** copying that approval, which may be one lab's proposal that no majority has joined.
- **Cost:** such a fork needs `amend` if the first fork had later amendments, was amended, or has no approval of this lab.
- **Tests:** `test_fork_of_an_unstarted_fork_approves_no_unconfirmed_list`, `test_fork_of_a_fork_with_a_confirmed_list_needs_no_further_command`.
