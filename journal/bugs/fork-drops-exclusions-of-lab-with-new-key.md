# A fork dropped the exclusions of a lab that had changed its key since the fork's step

- **Found by** an independent tester (a model).
- **Symptom:** `fork` refused that lab's directory, so it joined the fork with `init --founders` and `members replace`. Its excluded host computed again, and wrong steps committed.
- **Cause:** the other labs' forks kept only the copies of evidence of the members that start the fork. A lab that was added after the fork's step lost its copy in the same way.
- **Fix:** a fork also keeps the copies of the step's departed members, and of every member in the parent's `members.toml`.
- **Cost:** one copy in the fork's ledger for each such lab.
- **Limits:** a lab that is a member neither at the fork's step nor in the parent's `members.toml` loses its copy.
- **Test:** `test_plain_fork_keeps_the_exclusions_of_a_lab_that_can_join_it`.
