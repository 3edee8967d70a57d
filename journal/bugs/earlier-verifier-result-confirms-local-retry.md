# An earlier result of the verifier confirmed a retry on the peer's machine

- **Found by** an independent tester (a model), who read the code. A simulated pool confirmed it.
- **Symptom.** The verifier finished a slow remote worker's task first. That worker died, and a local worker retried the task. With a fault
  in both local processes, the pool delivered wrong sums at `audit_fraction = 1`, although the remote host had returned.
- **Cause.** A retry voided only the repetitions of workers. The audit still had a complete repetition, so `_choose_repeaters`, which
  [requires a remote host](peer-machine-confirms-itself-while-hosts-start.md), was not called before the verdict.
- **Fix.** A task's first attempt on the peer's machine also voids the verifier's complete results, unless the audit has a mismatch.
- **Cost.** Such a task is repeated once or twice more. Like any local result, it waits up to 30 s for a remote worker.
- **Test.** `test_an_earlier_result_of_the_verifier_does_not_confirm_a_local_retry`, in `tests/pool/test_faulty_peer_machine.py`.
