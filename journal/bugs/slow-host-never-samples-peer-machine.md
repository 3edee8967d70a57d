# Beside a slow host, the peer's machine ended its own turns

- **Found by** an independent tester (a model), in [an unreleased fix](peer-machine-samples-itself.md).
- **Symptom.** With a fault in the local workers and the verifier, and a remote host with 0.06 cores, all 49 steps were wrong and nothing was logged.
- **Cause.** The host's overdue audit was always late. The verifier then agreed with the original, which cancelled that audit and ended the turn.
- **Fix.** Such a verdict releases the step, but the machine stays overdue, and the host gets twice the time, up to 16-fold.
- **Limit.** The turn still ends at that limit, and [if other labs overtake the step](overtaken-audit-ends-peer-machines-turn.md), since the lab would otherwise stay without shards.
- **Cost.** Once in each turn, a step waits for the slow host's task, or for 16 timeouts if that hangs. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator),
  beside one remote host that is 12 times slower, the longest step took 97 s instead of 27. The mean rose from 9.9 to 11.7 s at the default fraction, and from 13.1 to 25.2 s at 0.1.
- **Test.** `test_a_slow_remote_host_gets_the_time_to_sample_the_peers_machine`.
