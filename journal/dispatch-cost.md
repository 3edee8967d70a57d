# A dispatch estimates each CPU set once

When half of 800 real workers fell silent, the peer's event loop blocked for 8 to 18 s. Each move rebuilt the estimates of all CPU sets and tried every queued retry
again, and each retry estimated every running attempt. That is cubic: 500 simulated workers took 2.2 million estimates.

`python -m benchmarks.silent_hosts WORKERS WORKERS_PER_HOST` gives the CPU-seconds of the longest reconciliation, which include the simulator's encoding of messages.

| Workers, and per host | 123f9b9 | Now | Simulated step, s |
|---|---|---|---|
| 400, 25 | 23.7, 23.3, 23.1 | 0.23, 0.24, 0.26 | 19.9 with both |
| 1,000, 25 | Not run | 0.65 | 21.1 |
| 1,000, 1 | Not run | 1.31 | 18.7 |

- A move updates only its own sets in a sorted list (`scheduling/ranking.py`), and a retry considers the 16 best. The running attempts' median is computed at most once,
  and each set's remaining work is cached. These were measured only together.
- The choice of checkpoint holders then took 4.0 of 15 profiled seconds at 1,000 workers. It uses a heap now.

A limit on the moves of one reconciliation would have been simpler, but delays the retries and keeps their total cost.

## Nodes and audits

Two costs remained products. `Placement.choose_worker` scanned all servers for each reduction node (5.3 of 28 profiled seconds at 1,000 lone workers), and uses a heap now.
Each audit scanned all workers (14 of 27 at 300 workers). Their health is now read once a pass, and the search stops at the first eligible spare.

| Workers, per host, `audit_fraction` | Longest reconciliation at 123f9b9 | Now | All of the step's |
|---|---|---|---|
| 300, 10, 1 | 13.3 | 0.10 | 22.1, now 2.3 |
| 1,000, 10, 0 | Not run | 0.31 | 3.5 |
| 1,000, 1, 0 | 30.1 | 0.83 | 51.7, now 12.2 |

Each is one run, at a load of 40 to 70 on 32 cores. A reconciliation is still linear in the pool's size, and not in the events since the last one.
They are batched so that they take about a fifth of the event thread. An incremental scheduler was not built.
