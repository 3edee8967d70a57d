# Replaying sixteen uneven labs in the simulator

## Problem

A run of the main job needs 226 machines, so no change of the planner could be tried on it. The timing simulation gave 23.6 s for a
run of 39.7 s: its peers had unlimited CPU time, and no stolen time. Those two decided the step of the recorded run.

## Design

`benchmarks/replay` runs the real mesh, pool and worker sessions on `machines.csv`, which has each lab's hosts, CPU time a shard, peer
cores and stolen shares from the run in time-breakdown.md.

| Part | Model |
|---|---|
| Optimizer pass | Its jobs start as a peer's delivered cores work off 39 CPU-s, times the peer's cost factor. Bytes take 12.7 CPU-s a GB from the same cores |
| Data path | 115 MB/s x (1 - stolen)^1.5 in each direction, and 0.4 of that during a pass. Below 6 delivered cores in a pass, and 4.5 outside one, it falls in proportion |
| Stolen time | Log-normal around each peer's mean, with a correlation time of 20 s |
| Links | Max-min fair flows with priorities. A relayed flow also uses both directions of its relay |
| Hosts | A fifth of each lab's, and at least one: 43 with 419 sequences. Sums are widened to their recorded size |

Later changes are options: `--pass-cpu-s` for a cheaper Muon, `--cpu-s-per-gb`, `--path-stolen-exponent` and `--pass-path-ratio 1` for a
data path with priority, and `--shard-time-ratio` for a faster worker. Changes of the pool need none, since it is the real one.

## Fit

Commit c352daf4's planner, seed 1, steps 5 to 12. Seconds since the median peer began the step.

| Variant | Step | Median sum | Last sum | Gradient | Commit |
|---|---|---|---|---|---|
| **Recorded** | **41.2** | **28.8** | **78.9** | **82.0** | **93.9** |
| The pool gets half of a contended data path | 41.0 | 30.5 | 61.8 | 80.3 | 95.4 |
| It gets 0.15 | 36.3 | 30.3 | 59.5 | 75.2 | 87.1 |
| It gets 0.4, and a lab's repeats count as its sums, as in the recording | 34.6 | 37.4 | 60.9 | 67.1 | 80.0 |
| **Also a slower path between the passes of small peers (chosen)** | **41.7** | **35.1** | **69.2** | **80.2** | **93.3** |

The aim was 15% for the first three columns. **The chosen variant misses it for the median sum, by 22%,** and each row is one run whose steps
range from 13 to 75 s. So differences under about 5 s mean nothing with that planner, and the fit has seen no second recording.

The median sum's excess is mostly the weights. In the recording, hosts had them 0.2 to 0.9 s after the peer's last chunk. In a replay with a later planner that took about 3 s under a peer of
8 cores, and 5 s or more under one of 4. The model slows both directions during a pass, but only the receiving was measured to slow. A rate for each direction would need a new fit, and was not built.

The recorded run's long steps came from one peer that the planner readmitted. The replay often drops that peer as a lost link instead,
since its merges are not slowed, and so it keeps its chunks. Its long steps then come from other 4-core peers.

## Cost

About 9 CPU-minutes, of which the mesh's heartbeats are a third, even at a tick of 0.5 s. All 210 hosts (`--host-divisor 1`) were not run.
The miniature has 56 chunks, so the last one's broadcast takes longer than a real one's.
