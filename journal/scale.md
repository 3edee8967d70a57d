# 3,200 worker processes on one machine

**Superseded in part:** these figures are of the swarm of neighbors, which the relay trees of [the pool](../docs/internals/pool.md#weights) have replaced.

A shard of the 1m model is under 1 GFLOP, so `scale` measures overhead almost alone. All runs are under the
`standard` faults, on 32 Zen 3 vCPUs with 125 GiB.

| CPU-seconds a shard | 200 workers | 800 | 3,200 |
|---|---|---|---|
| Relayed, commit 12b951f | | 0.176 | About 0.25, from 16 s steps |
| Relayed, commit 43d0411 | 0.079, 0.080 | 0.085 | About 0.2, from 13 to 15 s steps |
| Direct, commit 12b951f | 0.062 | | 0.092 (3 steps) |
| Direct, commit 43d0411 | 0.056, 0.054 | | 0.077 (20 steps) |

The two 800-worker runs are not comparable: their kill timers assumed other step times than they had, so 3.1% and 1.2% of the
workers died each step. The relayed 3,200-worker figures come from the last steps in a peer's log, on a saturated machine.

**Memory is the limit.** Python, asyncio and NumPy are 21 MB of private memory before any work. A relaying worker has 36 MB and
about 55 open descriptors, mostly TLS links; a direct one needs about a fifth less in all. 16 relayed pools extrapolate to 118 GiB, and the
benchmark's cap is 120. That run committed 17 steps, equal to the reference. Then a step took 51 s and a peer was killed by a signal, presumably
for memory. From 200 to 800 workers the cost grows by only 7%, so the jump at 3,200 is probably page reclaim; it was not profiled.

Forking workers from one process would share most of the 21 MB. It was rejected, because processes that stand for separate machines
must share no memory.

**Direct fan-in misses the 1.3x target too, at 1.39x.** Worker time grew from 0.049 to 0.064 s a shard, and peer time from 0.006 to 0.013.
That run had 3,262 launches for 1,291 kills, 10 worker errors and on average 2,889 live workers, so about 2,000 workers were released or
replaced by their pools and launched again. At about 0.2 CPU-seconds a launch, that alone is 0.01 s a shard, and is the first thing to look at.
The 200-worker runs also leave most vCPUs idle, which makes a CPU-second go further.

## Second round, on Zen 5

These changes were measured only together, and on another processor than the figures above.

- Workers of small models return unused memory (cfc66bb). 3,200 relaying workers now peak at 104 to 106 GiB, and no peer is lost.
- Neighbors, tree positions and checkpoint holders last from step to step, which saves most handshakes.
- The 2,000 extra launches came from noise: on a saturated host, measured speeds moved all shards away from a pool, which then
  released its workers. Pools that do not set the pace now count as equally fast, and short tasks are compared only in their tail.
  A run then had 464 launches for 457 kills, and no worker error.

| Warm-up steps | Kill timers | 200 workers: CPU s a shard; killed a step | 3,200 workers | Ratio |
|---|---|---|---|---|
| 6 | From the fault-free step | 0.090; 6.4% | 0.067; 0.7% | 0.74 |
| 24 | Lengthened by hand | 0.047, 0.048; 1.7% | 0.065; 2.4% | 1.36 |
| 24 | From the fault-free step | 0.061; 3.5% | 0.066; 3.2% | 1.08 |

**The first row is misleading.** On a saturated host the pools filled only by step 18, so 2,596 workers were alive on average. Its
fault-free steps also competed with the launches, which made its timers twice too long. The scenario now waits for 24 steps. The second
row kills a larger share of the large mesh, and the third about equal shares. A worker's start is flat in `-X importtime`: asyncio and
NumPy are over half of it.
