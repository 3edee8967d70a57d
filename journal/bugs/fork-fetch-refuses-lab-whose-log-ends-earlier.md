# `fork --fetch` refused a lab whose log ended earlier

- **Found by** an independent tester (a model).
- **Symptom:** the lab that was down before the fork's step could not fork, so a fork of three labs never started.
- **Cause:** the fork's log was copied up to the step's record.
- **Fix:** such a lab gets an empty data/ and no approval, and catches up like one that has lost its disk. No leader
  proposes a step before the fork's, so a mistyped step cannot start a second history.
- **Cost:** that lab needs the `init_from` model, and must approve a list if the others are no majority.
- **Test:** `test_lab_whose_log_ends_before_the_step_fetches_it`.
