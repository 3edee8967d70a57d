# Links and reachability by machine

## Problem

At b4e17e2 only roles tested a link, and each worker had to fail by itself: first as a server, then as a
client, and every verdict decayed within a few steps. A late flow counted as proof, so healthy pools lost
aggregators and attempts to false alarms. This replaces [the first probes](reachability-probes.md).

## Design

- **Reachability.** Each machine dials two others and is dialled by two, in a ring. The largest set that
  working paths connect is the main network, and each failed path is attributed to one end.
- **Optimism until the first failure.** Requiring a success first would make every worker of a starting pool
  request weights from the peer. So a healthy pool waits for nothing, and a broken one loses one timeout once.
- **A dial of its own, with the target's beacon.** Behind NAT the address leads to another worker of the
  same pool, whose certificate is valid.
- **Slow links.** A late flow only starts timed echoes from the peer, for both ends and a third machine. The
  peer is the one partner that every machine has.
- **Expiry is a later probe,** never real work.

## Real processes

Four hosts in network namespaces on 8 shared cores, with 12 or 16 workers and a small model. Seconds a step.
The machine's load rose from 20 to over 50 during these runs, so
compare each figure with the control beside it. All compared checksums equalled the reference run's.

| Case | b4e17e2, one run | Now, three runs | Control of those runs |
|---|---|---|---|
| A firewall drops packets between hosts | 9.4 (control 0.11) | 0.13, 0.15, 0.18 | 0.13, 0.12, 0.16 with `BURSTMESH_PORTS=none` |
| NAT, with one address for all | 7.5 (control 0.10) | 0.13, 0.23, 0.17 | 0.15, 0.13, 0.15 likewise |
| Cloned machines (fixed by memory domains) | 9.4 (control 0.16) | 0.13, one run | 0.14 with distinct names |
| One host at 8 Mbit/s, from step 4 of the fault | 15.0 (control 0.34) | 0.28, 0.32, 0.37 | 0.32, 0.30, 0.45 without that host |

Finding the slow link took one step of 4.0 s in the first of those runs, but steps of 6 and 16 s in the third.
With eight hosts of one worker it took 5 and 15 s, and in another run 5, 2 and 4 s. The likely cause of the long
steps is that the task duration grows in a long step, and so excused the link. With the generation's shortest
estimate instead, two runs at a load of up to 100 had steps of 1.3 and 7.2 s, and of 5.7 and 7.6 s. They then gave
0.48 and 0.45, against 0.47 and 0.42 before the fault and 0.36 without the host.

## False alarms

Simulated: 16 shards on 24 workers with equal links, a tenth of them ten times slower in each step. Totals of
three seeds of five steps, directly before and after the change, without the last refinements below.

| Mbit/s of workers, and of the peer | Alarms before, after | Seconds before, after |
|---|---|---|
| 600, 1,000 | 28, 1 | 388, 315 |
| 100, 1,000 | 163, 0 | 5,068, 1,665 |
| 600, 100 | 7, 0 | 1,091, 1,148 |
| 600, 1,000, four workers a host | 16, 3 | 315, 313 |

A worker whose link slows 100 times while it waits for weights now costs a step of 11.5 s instead of 8.5, in
the one seed that was traced. It was 14 to 128 s.

Later, 400 pool seeds had no false verdict on a link or a path, but ten had `flow_stalled`. In the two traced seeds the peer's link was
full of payloads that belong to no measured flow, such as a dead worker's. Without the fallback nine of them were 11 to 54% shorter.
A round in which every echo times out now restarts the stall timer. Two of the ten seeds keep an alarm, with 6 events instead of
141. Counting the workers' bytes as progress was not built, since the echoes themselves would hide a real stall.

## What failed

- **Counting chunks that leave a backlog, in place of bytes.** A cancelled request looks like 100 delivered
  chunks, so a slow host was acquitted and got attempts again in every step. Payloads of cancelled requests
  are in no backlog, so busy healthy links looked idle: 15 false verdicts in five steps. Workers now report
  their links' byte counters.
- **Counters from heartbeats only.** A replaced aggregator still drains its queues, but reports nothing. The
  idle workers of a suspect now get a probe without payload before a verdict.
- **A fallback for each flow that stands still.** On congested links single flows do that, and 22 workers
  were sent to the peer in five steps. The fallback now needs all flows to stand still.

## Not solved

- A slow host is left out whole, and has no aggregator. One that is only a few times too slow could do more.
- If the only independent host has a slow link, a binding audit waits for it. That stalled 2 of 240
  simulated pools with random cuts and slow links beyond their limit. Overdue samples run
  [in the background](bugs/overdue-audit-waits-for-very-slow-link.md).
- Of two sites that cannot reach each other, each host of the smaller one talks to the peer by itself.
- The sample is sparse. One broken path between two otherwise healthy machines is found only by a late flow.

## Relays at small caps

`check_evicted_relaying` was right. At 165 MiB the planner gave 11 MiB to a window of requests for a worker
that holds 3 MiB of weights, and nothing to a relayed stripe. With the stripe first, the check measures 4% of
direct fan-out instead of 95 to 112%. For the 355M model a stripe fits from 452 MiB instead of over 516, and
the smallest cap is 430. The stripe's 21 MiB come out of the arena there, which costs some recomputation in
pools that never relay; that was not timed.
