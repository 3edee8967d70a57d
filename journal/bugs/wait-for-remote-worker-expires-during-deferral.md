# The wait for a first remote worker expires while its pilot is deferred (open)

- **Found by** an independent tester (a model), who read the code. A simulated pool confirmed it; it was not run on real processes.
- **Symptom.** A started peer defers a pilot for over 30 s, until it has the other members' revocations. A fault in its local workers and
  its verifier then gives wrong sums at `audit_fraction = 1`, until that pilot's first worker is ready.
- **Cause.** `WorkerAccess.update_pilots` calls `expect_external_worker` from the deferred handshake on, and only the first call sets
  [the deadline](peer-machine-confirms-itself-while-hosts-start.md).
- **Fix.** None was attempted. The deadline should begin again when `admit_earlier_credentials` ends the deferral.
- **Test.** `test_peer_machine_waits_for_the_first_worker_of_a_deferred_pilot`, in `tests/pool/test_open_bugs.py`, is expected to fail after a deferral of 31 s.
