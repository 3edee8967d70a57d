# A pilot on the peer's machine ended the wait for a starting remote pilot

- **Found by** an independent tester (a model), on real processes. a2cd6d29 has it too.
- **Symptom.** A lab has a pilot on its peer's machine, and a remote pilot that has connected but has no ready worker yet. With a fault in the local
  worker and the verifier, a wrong step committed at `audit_fraction = 1`.
- **Cause.** `WorkerManager.handle_report` ended [the wait for a first remote worker](peer-machine-confirms-itself-while-hosts-start.md) at the first ready
  worker that the peer had not launched, whatever other pilots had connected.
- **Fix.** The wait continues while the peer has more open links to pilots than pilots have had a ready process on its machine. The processes of one pilot
  share a random part of their worker ids. No message changes.
- **Limit.** A pilot's link carries neither its id nor its host, so only the counts are compared. The wait still ends early if a local pilot that has had a ready
  process has no link (it was replaced, or its workers reconnected first), or if a worker without a pilot is ready on the peer's machine.
- **Cost.** Beside a local pilot, required audits wait for another connected pilot that has no ready worker (it starts, fails, or is remote and runs only an aggregator).
  That ends 30 s after the first pilot has connected, or has been admitted after a deferral.
- **Test.** `test_peer_machine_waits_for_a_starting_remote_pilot` in `tests/pool/test_starting_pilots.py`. Its two strict xfails show the limit.
