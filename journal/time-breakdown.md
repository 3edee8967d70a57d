# Where the time of the main job goes

The main job is `cooperative`: the recipe's 341M Llama (int8, Muon at resolution 16, the delay from step 2) on uneven labs with modest peers, under the
standard faults. [An earlier table](time-breakdown-equal-labs.md) had GPT-2, equal labs and 8-core peers, and hid most of this loss.

## Commit c352daf4, at full size

One run with 2,048 sequences, on shared Zen 4 guests whose cores also ran their network tunnels. Sixteen labs, 100 ms apart at 1 Gbit/s, had 25, 22, 18, 15, 12, 8, 4, 1,
25, 20, 15, 15, 12, 10, 6 and 2 hosts of 8 cores: 1,680 cores and 2,300 workers. The first eight peers had 8 cores, and the others 4 cores and 16 GB.
1,636 workers were killed and 1,949 slowed, and two hosts were killed in each step from 8 on. All peers have equal checksums at each step; no reference ran.
Workers peaked at 1,628 MiB, and peers at 11.4 GB. Step 1 ended 126 s after the launch.

| Steps 5 to 10 | s a step | Step / limit | How it was counted |
|---|---|---|---|
| **Measured** | **41.2** | | 29, 33, 36, 56, 37 and 55 s: 50,900 tokens/s. `plan` predicts 20.7 s |
| **Limit: the hosts' cores** | **12.8** | **3.2** | 10.5 CPU-s in each shard's first finished attempt, over 1,680 cores |
| Limit: a peer's link | 9.2 | 4.5 | 1,150 MB received |
| A 4-core peer at this commit's cost | 24 | 1.7 | 70 CPU-s in its process, and 25 in the kernel and the tunnel |

Two steps are open, so a step's phases take twice its duration.

| Seconds since the median peer began the step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| A host has the weights | 11.5 | 19.7 | 33.8 | 14.1 |
| A host's last attempt ends | 25.0 | 35.5 | 64.5 | 29.0 |
| A peer has its pool's sum | 28.8 | 49.2 | 78.9 | 29.7 |
| A peer has the whole gradient | 82.0 | 82.8 | 83.7 | 0.8 |
| A peer has the update | 90.7 | 100.5 | 110.3 | 9.7 |
| A peer has committed | 93.9 | 101.0 | 111.8 | 10.8 |

One attempt takes 19.3 s in the median, and 42 s at the 99th percentile. Its CPU time is 10.3 s and 15.3 s.

| Core time until 90% of the hosts have finished a step | Hosts | Peers |
|---|---|---|
| Computing: finished attempts; cancelled ones | 38.9%; 0.4% | |
| Other work of burstmesh | 1.9% | 35.3% |
| Sending: the kernel and the tunnel | 5.0% | 10.8% |
| Waiting for a disk | 0.0% | 0.0% |
| Taken by the hypervisor | 6.6% | 10.3% |
| Idle | 47.2% | 43.5% |
| - for weights | 20.5% | |
| - for other labs' pools | 16.1% | |
| - for the exchange; the update and the vote; anything else | 2.7%; 2.7%; 5.2% | |

Over whole steps, 31% of the hosts' core time was useful, and 56% idle. The machines mostly waited, so it is the coordination that must change.

| Step | Last pool, and when it had its sum | Why it was last |
|---|---|---|
| 5 | Peer 0, 68 s | More work and a fault: it was on step 4 until 40 s, and then lost two running totals |
| 6 | Peer 15, 63 s | A slower peer: its attempts ended at 41 s, and its optimizer pass, from 32 to 57 s, slowed the sum |
| 7 | Peer 11, 67 s | The same, from 38 to 71 s |
| 8 | Peer 11, 90 s | A slower peer: its weights took from 34 to 59 s, during the next pass |
| 9 | Peer 11, 93 s | It was on step 8 until 52 s. Its sum took 38 s, during a pass |
| 10 | Peer 11, 90 s | Weights at 37 s, and a host that was killed at 55 s |

Every peer repeats all of Muon, which took 6 to 8 s on 8 cores and 13 to 28 s on 4. During that pass a 4-core peer received 15 MB/s, and 47 otherwise. Peer 11 lost
1.4 of its 4 cores to the hypervisor, and kept a full share of the shards in five of the six steps.

`python -m benchmarks.machines.breakdown` prints these tables. The earlier file has its method.

## Commit c352daf4, with one host a lab

The same peers with 128 sequences, so that the hosts' limit is 10.6 s. Each row is one run.

| Labs | Between labs | Steps, s | Mean | Useful | The busiest peer sends |
|---|---|---|---|---|---|
| 16 | 1 Gbit/s | 23, 24, 43, 39, 47 | 35.0 | 30% | 1.1 GB a step |
| 16 | 200 Mbit/s | 24, 32, 35, 27, 79 | 39.3 | 27% | 1.1 GB |
| 16, of which 12 have no address | 200 Mbit/s | 126, 72, 52, 83 | 83.3 | 13% | 2.3 GB |
| The same | 1 Gbit/s | 30, 27, 28, 40, 19 | 28.8 | 37% | 1.7 GB |
| 64 with 4-core peers, 256 sequences and faster CPUs | 1 Gbit/s | 33, 30, 34, 27, 28 | 30.5 | 20% | About 1 GB |

Behind relays at 200 Mbit/s, step 1 took 282 s, because the leader took the busy relays for lost links.

## After hole punching, the new audits and plans, and the int8 Muon

`cooperative --setup nat`, with one host a lab at 200 Mbit/s. [The runs](hole-punching.md#on-separate-machines) were on other machines than those above, and c352daf4 took 59.0 s on them.
The full size and the run at 1 Gbit/s have not been repeated.

| Steps 5 to 12 | s a step | Step / limit | How it was counted |
|---|---|---|---|
| **Measured** | **30.5** | | 4,300 tokens/s |
| **Limit: a peer's link to the others** | **23.3** | **1.31** | 582 MB received, at 25 MB/s |
| Limit: the hosts' cores | 6.0 | 5.1 | Each shard's first finished attempt, over 128 cores |

| Seconds since the median peer began the step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| A host has the weights | 2.7 | 12.3 | 16.2 | 3.9 |
| A host's last attempt ends | 9.2 | 17.6 | 22.0 | 4.4 |
| A peer has its pool's sum | 10.1 | 18.5 | 23.8 | 5.4 |
| A peer has the whole gradient | 60.7 | 68.7 | 72.6 | 4.0 |
| A peer has the update | 63.1 | 71.5 | 75.5 | 4.1 |
| A peer has committed | 64.4 | 71.5 | 75.5 | 4.1 |

| Core time until 90% of the hosts have finished a step | Hosts | Peers |
|---|---|---|
| Computing: finished attempts; cancelled ones | 31.1%; 0.2% | |
| Other work of burstmesh | 5.0% | 15.0% |
| Sending: the kernel and the tunnel | 1.4% | 13.8% |
| Waiting for a disk | 0.0% | 0.0% |
| Taken by the hypervisor | 4.5% | 10.9% |
| Idle | 57.8% | 60.4% |
| - for the exchange | 45.3% | |
| - for weights; the update and the vote; anything else | 5.3%; 5.2%; 2.0% | |

Everything waits for the link, of which [BBR's repeated segments](congestion-control.md#on-a-saturated-link) take about a seventh. With CUBIC the step took 24.9 s. The last pool was peer 11's in four
of eight steps, while the hypervisor took 0.6 to 1.5 of its 4 cores. A peer's process took 23 to 28 CPU-seconds a step, and the update followed the gradient by 2.4 s instead of 8.7.

## At 1 Gbit/s, before quotas and durable totals

**Question for separate machines:** what bounds the step of `cooperative --setup one-host` at 4d5bafcc, and where does the CPU time of a real 4-core peer go? `peer-load` takes
under half of the CPU time a GB that real machines took, so it cannot say.

| Steps 5 to 14, one run | s a step | Step / limit | How it was counted |
|---|---|---|---|
| **Measured** | **15.0** | | 8,740 tokens/s. c352daf4 did not run on these machines |
| **Limit: the hosts' cores** | **10.2** | **1.47** | Each shard's first finished attempt, over 128 cores |
| Limit: a peer's interface | 7.6 | 2.0 | 950 MB received |

| Seconds since the median peer began the step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| A host has the weights | 3.0 | 8.7 | 10.3 | 1.6 |
| A host's last attempt ends | 15.3 | 21.9 | 25.7 | 3.8 |
| A peer has its pool's sum | 16.3 | 26.4 | 28.6 | 2.2 |
| A peer has the whole gradient | 30.2 | 30.9 | 31.6 | 0.7 |
| A peer has committed | 33.3 | 38.3 | 40.5 | 2.3 |

Until 90% had finished, the hosts' cores computed for 73%, did other work for 7%, and were idle for 18%, of which 8% for weights. In seven of ten steps the last pool's sum
came 5 to 14 s after its last attempt. The peers examined there had fallen behind: their pass ended 9 to 12 s after the gradient, and a healthy one's 2 s. A peer's process took 26 to 45 CPU-seconds
a step, and the kernel and the tunnel 12 to 16 more. On one 4-core peer, Muon's kernels were half of the process's time. Three such peers held the GIL in 32 to 56% of the samples.

## After quotas, durable totals and the batched data path

**Questions for separate machines:** does one host a lab reach 2.3 times c352daf4 on the same machines at 1 Gbit/s? Does pacing remove BBR's repeated segments at 200 Mbit/s, and
do fewer contributors shorten that step? How many steps does a killed peer's lab miss?

All rows ran on the same 32 machines, in this order, under the standard faults. Rows with equal seeds have equal fault schedules. All peers, and all runs of one source, have equal checksums
at each step; no reference ran. The new source has numerics 7 and the int8 Muon, whose [cost in tokens](convergence.md) is not deducted.

| Source, links | Seed | Step 1, s | Measured steps, s | Mean | Against c352daf4 | Useful | Peers that lost over 2 cores to the hypervisor |
|---|---|---|---|---|---|---|---|
| e169af1b, 1 Gbit/s | 1 | 57 | 15, 14, 7, 15, 10, 13, 17, 12, 14, 15 | **13.2** | **2.69** | 65% | 0 |
| c352daf4 | 1 | 98 | 34, 48, 42, 32, 25, 32 | 35.5 | | 28% | 1 |
| e169af1b | 2 | 69 | 15, 16, 18, 25, 9, 17, 15, 11, 16, 20 | **16.2** | **1.71** | 54% | 1 |
| e169af1b, `nat` at 200 Mbit/s | 1 | 111 | 29, 25, 25, 23, 23, 20, 24, 24 | 24.1 | Not run here | 36% | 2 |
| c352daf4, 1 Gbit/s | 2 | 89 | 24, 29, 35, 28, 25, 25 | 27.8 | | 36% | 3 |
| 2b71f166, with one peer killed | 3 | 149 | 25, 8, 20, 16, 18, 13, 18, 22, 25, 14, 20, 16 | 18.0 | | 53% | 3 |

**The two pairs' means give 2.15 times, against the target of 2.3.** Two runs of one source differ by a quarter, so the gain over the 15.0 s above, on other machines, is not shown.

| The second run of e169af1b, steps 5 to 14 | s a step | Step / limit | How it was counted |
|---|---|---|---|
| **Measured** | **16.2** | | 8,080 tokens/s |
| **Limit: the hosts' cores** | **8.8** | **1.85** | Each shard's first finished attempt, over 128 cores. The first run had 8.6 s and 1.54 |
| Limit: a peer's interface | 7.9 | 2.1 | 980 MB received |

| Seconds since the median peer began the step | Half | 90% | Last | Long tail |
|---|---|---|---|---|
| A host has the weights | 2.5 | 6.9 | 10.4 | 3.5 |
| A host's last attempt ends | 16.7 | 23.9 | 29.1 | 5.2 |
| A peer has its pool's sum | 17.2 | 25.1 | 29.4 | 4.3 |
| A peer has the whole gradient | 31.4 | 32.2 | 32.5 | 0.3 |
| A peer has committed | 34.9 | 37.5 | 47.5 | 10.1 |

| The hosts' core time until 90% have finished a step | First run | Second run |
|---|---|---|
| Computing: finished attempts; cancelled ones | 69.1%; 2.3% | 62.8%; 1.5% |
| Other work of burstmesh; the kernel and the tunnel | 5.2%; 1.9% | 4.7%; 1.6% |
| Taken by the hypervisor | 1.5% | 3.1% |
| Idle: the lab has no shards | 6.4% | 10.8% |
| Idle: for weights | 5.8% | 4.7% |
| Idle: for other labs' pools | 1.2% | 5.3% |
| Idle: anything else | 6.5% | 5.5% |

What stands in the way:

1. **The last lab is now late with its attempts, not with its sum.** In nine of the second run's ten steps, its sum followed its last attempt within 2 s. But that attempt ended a median of 10 s after the
   median pool's sum. Such a lab had a slow host, or 11 to 14 shards on 8 cores, or began late. Only moving shards within a step removes that.
2. **Two or three labs have no shards in most steps,** because of their peers. One 4-core peer took 37 to 40 CPU-seconds a step almost without shards. Once behind, it computes no direction early,
   and its pass takes 15 to 20 CPU-seconds instead of 3. It needs directions from other peers.
3. `CpuMeter` predates the early directions. It counts their CPU time as a cost of bytes (10 to 34 ns each), and reads 2 to 5 cores on peers of 8, since the remaining pass no longer fills them.

At 200 Mbit/s, the step was 1.12 times the link's limit of 21.6 s, for 539 MB; unpaced BBR had 1.31 on other machines. From step 9 on, four or five labs had no shards,
[as intended](sum-coding.md), and steps took 22.9 s instead of 25.4. The links' limit alone then exceeds the hosts' by 2.5 times.

The killed peer had caught up 17 s after its restart. Its lab's return was **not measured**: the host's `--idle-timeout` was shorter than the restart delay, so the host had ended.
The gate repeats two shards of step 1 by design. In the last run, it asked a pool without recent shards, whose caches fetched no weights, which cost 66 s. Commit f55c427b fixes that.
