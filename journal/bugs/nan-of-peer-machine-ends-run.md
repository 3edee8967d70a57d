# NaN on the peer's machine halted a healthy run beside a slow host

- **Found by** an independent tester (a model).
- **Symptom.** The peer exited with "the run has diverged", while a remote host with 0.15 cores had already returned a finite loss for that task.
- **Cause.** That repetition was late, so the verifier ran too, and failed in the same way. An incomplete result contradicts no failure.
- **Fix.** A failure that only the peer's machine has computed waits for the remote repetition, for up to 16 audit timeouts. After a tie, the assignment's other failures are no divergence either.
- **A gap in that fix.** Another tester (a model) killed the remote worker during its repetition, and the run halted at once. The failure now also waits the 30 s for a replacement.
  That tester's replacement, with 0.08 cores, needs longer, so its run still halts after those 30 s.
- **Failed attempt.** The first wait had no limit. That tester killed each remote worker before its result, and a run that had really diverged never halted.
- **Still open.** A remote worker that is paused for 2 s is neither usable nor being replaced, so the run halts. No wait for a silent worker was tried.
- **Cost.** A run that has really diverged halts one task of that host later. If its workers keep dying, that took 40 s and 274 s in two runs, and by the code it can take
  about 7 minutes with the tester's first set-up, which had halted after 16 s.
- **Test.** `test_a_failure_on_the_peers_machine_waits_for_the_result_of_a_slow_host`, and `test_a_failure_on_the_peers_machine_waits_for_a_remote_worker_to_return`, whose case `pause` is expected to fail.
  `test_a_divergence_is_reported_although_remote_workers_never_finish_its_audit` has the limit.
