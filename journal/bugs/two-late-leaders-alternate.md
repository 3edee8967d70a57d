# Two members with late links took turns as the leader

- **Found by** the mesh simulator, in `test_promises_hold_while_a_run_is_amended_and_forked`.
- **Symptom.** Two of five members received heartbeats but no gradient. The healthy majority held the step's whole
  gradient, and committed nothing in 200 s.
- **Cause.** A late leader abstains for one round of turns, which is shorter than its successor's delivery timeout.
  Candidates were ordered by name, so the first two succeeded each other, with timeouts that doubled.
- **Fix.** Heartbeats count these resignations, and among equally advanced candidates the lowest count goes first.
- **Cost.** None.
- **Test.** `test_two_late_members_do_not_take_turns_as_the_leader`.
