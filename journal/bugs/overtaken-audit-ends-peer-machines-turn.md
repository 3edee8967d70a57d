# The verifier ends its own machine's turn if other labs overtake the audit (open)

- **Found by** an independent tester (a model), by reading. The simulator shows it.
- **Symptom.** A peer's workers and its verifier share a fault, and its remote host is slow. The pool delivered 13 wrong steps of 16, with a turn of 4.
- **Cause.** The other labs finish the step that waits for the remote host's audit. That audit continues on the verifier, whose agreement ends the turn.
- **Failed attempt.** The machine stayed overdue after such a verdict. A healthy lab whose remote host was only twice as slow then delivered nothing after its first turn:
  3 steps of 24 instead of 19. A fix needs an audit on a remote host that outlasts its step, with its own copy of the weights. That was not built.
- **Test.** `test_peer_machine_delivers_one_turn_of_wrong_steps_if_other_labs_overtake_its_audits` is expected to fail.
