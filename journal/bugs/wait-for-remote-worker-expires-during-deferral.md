# The wait for a first remote worker expired while its pilot was deferred

- **Found by** an independent tester (a model), who read the code. A simulated pool confirmed it; it was not run on real processes.
- **Symptom.** A started peer defers a pilot for over 30 s, until it has the other members' revocations. A fault in its local workers and
  its verifier then gives wrong sums at `audit_fraction = 1`, until that pilot's first worker is ready.
- **Cause.** `WorkerAccess.update_pilots` calls `expect_external_worker` from the deferred handshake on, and only the first call sets
  [the deadline](peer-machine-confirms-itself-while-hosts-start.md).
- **Fix.** The deadline begins again, once, when the deferral ends, unless such a worker has been ready.
- **Limit.** A result that the verifier confirms between the first deadline and the end of the deferral stays confirmed, as in a pool that no other host has reached.
- **Cost.** A required audit can wait for a further 30 s after a start, if the admitted pilot starts no worker.
- **Test.** `test_peer_machine_waits_for_the_first_worker_of_a_deferred_pilot` failed after a deferral of 31 s.
