# `fork --fetch` refused a lab whose log ended earlier

- **Found by** an independent tester (a model).
- **Symptom:** the lab that was down before the fork's step could not fork, so a fork of three labs never started.
- **Cause:** the fork's log was copied up to the step's record.
- **Fix:** such a lab gets an empty data/ and no approval, and catches up like one that has lost its disk. No leader
  proposes a step before the fork's, so a mistyped step cannot start a second history.
- **A first attempt failed,** as another tester (a model) showed. It took the fork's members from the short log. A founder
  that was restored from its lone period became the fork's only member, and trained from step 1. The members now come from
  `members.toml` if its step is between the log's end and the fork's step, and such a fork never has only one member.
- **Cost:** that lab needs the `init_from` model, and must approve a list if the others are no majority.
- **Tests:** `test_lab_whose_log_ends_before_the_step_fetches_it`, `test_fetched_fork_has_the_members_of_its_step`.
