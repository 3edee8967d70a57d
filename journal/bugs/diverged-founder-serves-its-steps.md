# A founder that had trained alone passed its steps to another member

- **Found by** a tester (a model) as a lead, and reproduced in the simulator and with real processes.
- **Symptom.** A restored founder trained alone, but not up to the step that had added a member, and its lab then copied
  `members.toml`. A member without data fetched and logged the founder's steps. The founder itself exited with an
  `InvariantError` once it reached a member with the run.
- **Cause.** The start compares the log with `members.toml` only at that step, and any peer served its log to those behind it.
- **Fix.** A lone member that knows of a change of members which it lacks offers and serves nothing. If the members' next
  record does not continue its log, it exits with status 2 and says to delete `data/`.
- **Cost.** A founder that catches up serves others only from the first change of members on.
- **Tests.** `tests/simulator/test_diverged_founder.py`,
  `test_founder_whose_own_steps_end_before_the_change_exits_with_instructions`.
