# A pilot on the peer's machine ended the wait for a starting remote pilot

- **Found by** an independent tester (a model), on real processes. a2cd6d29 has it too.
- **Symptom.** A lab has a pilot on its peer's machine, and a remote pilot that has connected but has no ready worker yet. With a fault in the local
  worker and the verifier, a wrong step committed at `audit_fraction = 1`.
- **Cause.** `WorkerManager.handle_report` ended [the wait for a first remote worker](peer-machine-confirms-itself-while-hosts-start.md) at the first ready
  worker that the peer had not launched, whatever other pilots had connected.
- **Test.** `test_peer_machine_waits_for_a_starting_remote_pilot` in `tests/pool/test_starting_pilots.py`, a strict xfail.
