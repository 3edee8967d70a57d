# The peer's machine confirmed its own samples beside idle hosts

- **Found by** an independent tester (a model). Commit 4aa466f6 has it too.
- **Symptom.** With the same fault in its workers and its verifier, the machine miscomputed for over 100 steps. Two healthy hosts were spares.
- **Cause.** The verifier computed every sample, and its agreement ended the turn of its own machine.
- **Fix.** While a remote host is usable, that machine gets no background sample. It becomes overdue, and that host audits it.
- **Cost.** One step in each turn waits for that audit. In the [pool simulator](../cost-of-correctness-fixes.md#audits-in-the-pool-simulator), without spare cores and at the default
  fraction, 3 of 100 steps took two rounds, and the mean was 8.40 s instead of 8.16.
- **Test.** `test_only_a_remote_host_ends_the_turn_of_the_peers_machine`.
