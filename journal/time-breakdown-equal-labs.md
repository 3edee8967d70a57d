# Where the time goes with sixteen equal labs

One run of `target` at full size, with the source of commit 8596c830: 355M in int8, Muon with the gradient delay, 4,096 sequences a step, and the standard faults.
Sixteen peers, 100 ms apart at 1 Gbit/s, each had 200 workers of 2 GB on 15 hosts. All 256 machines were 8-core Zen 4 guests, whose cores also ran their network tunnels.
One peer was killed in step 6, and restarted 30 s later. The run's time limit ended it after step 10 of 12, so the table has steps 5 to 10.
All sixteen peers have equal checksums at each step. The reference computed no step of this size.

## The table

| Duration and limit | s a step | Step / limit | How it was counted |
|---|---|---|---|
| **Measured** | **39.7** | | The mean of 27, 57, 10, 48, 51 and 45 s, or 105,600 tokens/s |
| **Limit: the hosts' cores** | **22.5** | **1.76** | 43,250 CPU-seconds in each shard's first finished attempt, over 1,920 cores. It takes the kernels' speed as given |
| The same, by `reference` | 26.0 | 1.53 | 240 hosts at 671 tokens/s, the mean of the 16 peers' machines after the run. That rate includes a serial update |
| Limit: a peer's link | 10.0 | 3.96 | 1,254 MB received, at 125 MB/s |

Two steps are open, so a step's phases take twice its duration. These are seconds since the median peer began the step, as means of the six steps.

| Phase | Half done | 90% | Last | Long tail | Why the last was last |
|---|---|---|---|---|---|
| A host has the weights | 6.0 | 13.0 | 29.4 | 16.4 | In four steps, its peer was a slower machine (peers 9 and 12). In one, its peer had been killed. One is unexplained |
| A host's last attempt ends | 41.9 | 54.0 | 63.5 | 9.6 | Faults and slower machines. 53% of the last tenth ended on a repeated shard, against 28% of all hosts. The hypervisor took 0.9 of their cores, against 0.5 |
| A peer has its pool's sum | 50.8 | 62.5 | 73.2 | 10.7 | In four steps a slower peer, and in two the killed lab's shards (below) |
| A peer has the whole gradient | 77.4 | 78.5 | 83.5 | 5.0 | All wait for the last pool. In four steps, the last is the restarted peer or peer 12 |
| A peer has the update | 81.5 | 85.4 | 94.6 | 9.1 | The same two, in five steps. No other peer waits for them here |
| A peer has committed | 82.2 | 86.1 | 96.6 | 10.5 | As above |

One attempt, a shard on a worker, takes 13.7 s in the median. The slowest 1% take 32 to 44 s. Its CPU time is 10.3 s, and about 16 s for the slowest 1%.

| Core time, from a step's start until 90% of the hosts have finished it | Hosts | Peers |
|---|---|---|
| Computing: finished attempts, of either open step | 68.0% | |
| Computing: cancelled attempts | 0.8% | |
| Other work of burstmesh. Hosts send and add sums, receive weights and launch workers. Peers also update and audit | 7.4% | 25.3% |
| Sending, outside burstmesh: the kernel and the tunnel | 2.9% | 9.5% |
| Waiting for a disk | 0.0% | 0.0% |
| Taken by the hypervisor | 6.0% | 8.4% |
| Idle | 14.9% | 56.8% |
| - for weights | 4.4% | |
| - for other labs' pools | 4.0% | |
| - for shards, in the killed peer's lab | 2.8% | |
| - beside the host's own attempts, which leave cores unused | 2.5% | |
| - for the exchange; for its lab's other hosts and sum; for the update and the vote | 0.5%; 0.4%; 0.3% | |

In that time a peer received 33 MB/s and sent 25, of 125, and its disk was busy for 0.4% of it. A host received and sent 15 MB/s.
Over the whole steps, tails included, 57% of the hosts' core time was useful and 25% idle.

| Step | Last pool | The median pool's sum, s | Its last attempt | Its sum | Its shards, of 256 | Cores that the hypervisor took from its peer, of 8 | Cause |
|---|---|---|---|---|---|---|---|
| 5 | Peer 9 | 41.6 | 48.9 | 58.0 | 258 | 2.0 | A slower peer |
| 6 | Peer 6 | 54.1 | 74.7 | 75.3 | 298 | 0.2 | A fault: it got the killed lab's shards at 46 s |
| 7 | Peer 8 | 50.6 | 49.1 | 58.5 | 343 | 0.1 | More work, from the same fault |
| 8 | Peer 1 | 43.7 | 47.8 | 55.5 | 268 | 1.9 | A slower peer |
| 9 | Peer 12 | 69.8 | 91.0 | 97.4 | 324 | 2.6 | A slower peer, and more work |
| 10 | Peer 12 | 44.9 | 56.4 | 94.6 | 267 | 4.3 | A slower peer: the sum came 38 s after the last attempt |

The hosts of those pools were not slower: a shard took them 9.9 to 10.9 CPU-seconds. Calling a peer slower rests on its stolen time, which coincides with the delay; no run varied it.

## What stands in the way

The step is within twice the limit, and nothing was made faster. The hosts are mostly busy until the 90%, so the loss is the tail.

1. **Every chunk waits for the slowest of sixteen pools,** whose sum comes 22 s after the median one. Subtracting that wait gives an estimate of 60 s instead of 82 for a step's phases, and so 30 s a step.
   The hard case is a peer that loses half its cores while its hosts are healthy. Peer 12 lost 4 of 8 for two minutes, received 7 to 38 MB/s for most of that time, and kept its shards.
   All its pool's sums pass through it, and so do its pool's weights. Untried: let another lab repeat a late pool's shards sooner, or let a pool send its sum to another peer.
2. **A killed peer's lab is out for four steps,** 6 to 9. Its state was in memory, but it needed 68 s after its restart to commit step 8, and by then step 9 had been planned.
3. **Step 1 took 140 s.** Half the hosts had weights only at 21 s. Each pool's verifier then computed at least three audits in turn, and eleven pools waited 7 to 16 s for them. That is the
   cost of auditing a pool's first step. The last pool's chunks arrived until 38 s after its last attempt, through an aggregator whose host lost 4 of its 8 cores and kept its role.
4. **Overdue audits come in waves:** none in steps 5 and 6, then 96, 61, 77 and 26. That is 1% more attempts.

[The earlier run](sixteen-labs-pipelined.md) had 174,400 tokens/s on Zen 5, where `reference` was 1.6 times as fast. Its share of that roofline was 0.68, and this run's is 0.66.
So the correctness fixes between them show no large cost after step 1, but these are single runs on different machines.
One peer peaked at 12,046 MiB, over the goal of 12 GB; none had a budget or a limit below its machine's 32 GiB. Workers peaked at 1,629 MiB, and none exceeded its cap.

## Method

`time-breakdown-equal-labs.tar.xz` has every machine's samples and every peer's timeline, without the events of single chunks. Unpack it, and run
`python -m benchmarks.machines.breakdown run 5 10`. Each machine sampled /proc once a second. An attempt's CPU time is spread evenly over its duration.
A host's idle time counts for the first of these that holds: its lab has no shards, it lacks an open step's weights, it has a running attempt, or the phase of the oldest open step.
The windows of successive steps overlap, and each counts in full.
