# A host that finishes no audit leaves a healthy lab without shards (open)

- **Found by** an independent tester (a model), with real processes: two labs with one local worker each, `audit_fraction = 1`, and a pilot with 0.03 cores.
  The pilot's lab had no shard for 36 and 42 steps in 2 of 4 runs. The mesh simulator shows it with all three seeds that were tried. It costs time, and no result is wrong.
- **Cause.** The only remote host gets the audit of each local result. The verifier repeats the task only after `get_audit_timeout_s`: two task durations and at least 2 s.
  Every assignment thus ends that much later, however small it is. If that exceeds the other labs' time for the whole step, the lab's share falls to 0.
  Its probes wait in the same way, and most end unfinished. The pool also counts the slow host's core, so a probe is larger than the lab's earlier share.
- **Overdue samples.** At a lower fraction, the same happens once in each turn, with [up to 16 timeouts](slow-host-never-samples-peer-machine.md).
  The other lab then repeats the shards. At 0.25, a step takes 3.3 s on average, and one lab alone needs 2.6 s. 4aa466f6 did not extend that timeout.
- **Not the cause.** The wait for a pilot's first worker, `_awaits_restart`, only makes the loss begin earlier. Beside a host of normal speed that needs 20 s to start,
  it leaves the lab without shards for 11 steps, which 4aa466f6 did not.
- **No fix was built.** The timeout is the remote host's only chance to contradict the peer's machine. Skipping a host after some late audits would let that machine
  confirm itself although the host may have recovered. A fix needs [an audit that outlasts its step](overtaken-audit-ends-peer-machines-turn.md).
- **Remedy.** Stop the slow pilot: the lab had its full share again 13 steps later. Or use the default `audit_fraction`: the lab then had no shard in 6 of 300 steps,
  which took 419 s instead of 379.
- **Test.** Two cases of `test_lab_with_a_local_worker_keeps_shards_after_a_remote_host_joins` are expected to fail.

## Measurements

The mesh simulator with that test's settings, one seed: 8 shards of 0.3 s, and a remote worker that is 33 times slower. Each cell has the simulated seconds
for 50 steps, and the steps without a shard for its lab.

| `audit_fraction`, remote host | 4aa466f6 | 86621c8c and now |
|---|---|---|
| 1, none | 70, 0 | 70, 0 |
| 1, slow | 136, 44 | 141, 37 |
| 0.5, slow | 74, 0 | 212, 22 |
| 0.25, slow | 74, 0 | 163, 15 |

Patched builds confirm the cause. With an audit timeout of 0, the second row is 76, 0. Without the timeout's extension, the last two are 116, 0 and 100, 0.
Without `_awaits_restart`, the lab still loses its shards.

Longer steps limit the loss at `audit_fraction = 1`. With 32 shards, the lab kept 11 instead of 16. With 8 shards of 4 s, it kept 3 instead of 4.
