# A lab's only host confirmed itself beside other labs

A model that had not written [the samples](../audits-off-the-step.md) or [the gate](../gross-error-gate.md) tested both on real processes. A faulty worker multiplied the gradients of its
tasks, but not of its canaries. Each case is one run of a model with 2 blocks, on three cores of a loaded machine.

## What failed

All three needed labs of one host.

| Case | Before | Cause | After |
|---|---|---|---|
| Two labs, `gradient_delay`, `audit_fraction = 1` | 67 of 69 audits ran on their own host | The other lab treated the audit as a sample, which keeps no pool at its step. It timed out | The request is required, and repeated. 1 of 42, at the start |
| Two labs, `audit_fraction = 1`, and an error of 1% | The healthy host was quarantined. The faulty one confirmed itself for 60 more steps | The second opinion came from the same lab, and only the producer was blamed | A third lab decides. Without one both are quarantined, and no step was wrong |
| Two labs, an error of 100 times, and a pause of 4 s of the healthy worker | Step 14 committed with a norm of 23.3 instead of 0.28. The fault was found 43 steps later | The gate asked the task's own lab as soon as the other had no worker. A confirmed outlier also resets the earlier means | That reply waits up to 30 s for another lab. No step was wrong |

The second fix has a price: two labs of one host each need `readmit` after a slight error, as two hosts of one lab do.

**Wrong guesses.** That the first case was a worker that held its own sums: without `gradient_delay` it did not occur. And the gate first waited for unreachable labs too,
so a real outlier in the step of a lab's death stopped the majority.

## What held

| Healthy runs, all equal to `reference` and without a quarantine | Steps | Faults |
|---|---|---|
| Two recorded runs of three labs under load: the delay, Muon, masks, amendments, pilots | 221 and 490 | 84 and 29 events; no violation |
| Frequent real outliers; peers killed or paused while the gate waits; `audit_fraction = 0.01` | 247 | 8 |
| The same with `audit_fraction = 1`, with one computing lab, with the torch engine, and with a custom model | 249, 267, 110 and 60 | 7, 6, 5 and 3 |
| A lone member whose only worker is killed while the gate waits | 169 | 7 |
| Workers that are killed every 1 to 3 s: three labs at `audit_fraction = 0`, and a lone member | 359 and 376 | 15 each |

The gate stopped a loss of 26 times the others', one wrong shard of 48, and the first task of an idle lab. Of three hosts at `audit_fraction = 1`, the faulty one was excluded, the healthy one
returned, and `readmit` worked.

- **A late lab's first chunks still commit with a slight error.** No committed chunk exceeded the gate's factor, so that is no gross error. c352daf4 replaced those chunks, and the changelog names the loss.
- **Samples between labs of one busy worker do finish, but most are cancelled.** At `audit_fraction = 0.2`, the two labs had 4 and 6 matches in 73 steps, and an error of 1% was found after 10 steps.
- **Open: a healthy lab's only host stays in quarantine after another lab's wrong duplicate,** if no third lab has workers, even once that lab has excluded its faulty host. That made one of two runs of
  the promise check's `threads` workload fail, since such a lab fails `/health`. Steps went on. Other labs' tasks could supply its 20 matches. The `flip_bits` scenario passed: 84 steps and 38 faults.

## After the audit worker

A gross error of the only computing lab's only host had committed too, with a norm of 28.4 instead of 0.28. The worker on the peer's machine stops it, and also a lone member's error
of 1% at `audit_fraction = 1`. Two more healthy runs (318 and 253 steps) and a third recorded one (423 steps, 85 events) had no violation.
