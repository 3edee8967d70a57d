# Durable totals

**Problem.** A host's [running total](running-totals.md) was in its aggregator's heap. At sixteen labs a worker or aggregator dies every few seconds, and each
dead, paused or throttled aggregator cost all finished shards of its host. In the [recorded run](time-breakdown.md) that made the largest lab the last one of a step.
Every sum also passed through the aggregator's event thread, which took 3.2 to 3.6 CPU-s for 12 shards.

**Now** workers add their sums in a segment that the pilot holds, and any process of the host can send it. The aims were no lost total under the standard faults,
at most 0.3 CPU-s a shard and 3 a step, and less code. **The first is met. The CPU time is 0.45 and 3.6 s, as before in sum, and the code has grown.**

## Measurements

The machine (Zen 5) had a load of 45 to 60 from other work, so only CPU times count.

`benchmarks.hosts local --model 355m --precision int8 --sequences 12 --hosts-per-lab 1 --workers-per-lab 4 --fault-free --enforcement cgroup`, with the peer on the same four cores.
CPU-seconds of steps 3 and 4, from `schedstat`. All runs had equal checksums.

| | Before | First version | Final |
|---|---|---|---|
| Workers' additions | | | 4.4, 4.5 |
| Workers' event threads | 2.1, 1.8 | | 1.0, 1.1 |
| Aggregator's event thread | 3.6, 3.2 | | 1.6, 1.5 |
| Its other threads: merges or reads, and hashes | 1.9, 1.9 | | 0.9, 0.8 |
| Weight cache | 1.3, 1.3 | | 1.2, 1.4 |
| All, as the pool reports it | 8.8, 8.3 | 9.5, 9.9 | 9.1, 9.4 |

`benchmarks.replay --host-divisor 12 --steps 6 --warmup-steps 3`, before quotas and the native data path: the step fell from 30.5 to 26.6 s, and the last sum came at 47.4 instead of 51.6 s.
That is one seed, whose steps range from 12 to 43 s.

Two real hosts with the 1m model ran 26 steps under the standard faults, with lifetimes of 20 steps: 8 kills, of which 3 hit aggregators, and 10 slowdowns.
No total was lost, and every step equalled the reference. The simulator's mixed scenarios found no violation in 155 seeds.

### One addition

One process adds a shard of 252 MB to a total of up to 388 MB, in 778 chunks:

| | CPU-s |
|---|---|
| First version | 0.40 to 0.52 |
| The checksum only at the sender. It is linear, so one check covers all additions | 0.07 less |
| One search and one lock for a batch of 16 sums | 0.05 less |
| Both | 0.27 to 0.37 |
| The limit: the kernel 0.10, `pread` 0.055 and `pwrite` 0.06 | 0.22 |

The remaining way to 0.3 s is to add on the compute thread, from the cache, as each sum is packed. That would save the sum's copy into the worker's budget and the
event thread's 0.09 s. Keeping three shards unmerged and adding five terms at once would reach about 0.28 s by estimate, for 750 MB more. Neither is built.

## Choices

| Choice | Rejected | Why |
|---|---|---|
| `pread` and `pwrite` | Mapping the segment | A lasting mapping puts up to 1.3 GB into each worker's resident set and under `RLIMIT_AS`. A mapping for each chunk was no faster: 0.15 against 0.16 s to read and add, and 0.08 against 0.06 s to write |
| Optimistic additions, published by compare-and-swap | A lock for each chunk, whose holder is killed after 1 s | A paused or throttled writer blocks nobody, so there is no timer, and no process signals another. The loser of a race repeats 0.4 ms |
| Extents, allocated with byte-range locks | Equal slots | Chunks differ in size, and a host without a weight cache has only 1.4 bytes a value. The kernel frees a dead writer's extent |
| The successor's cgroup limit is lower by the segment's size | It takes over the dead aggregator's cgroup | That cgroup also keeps the charge for the dead owner's weights, so the successor would be killed when it fetched its own |
| Claim numbers begin with an epoch from the segment | A new segment for each session | A restart in place keeps its cgroup, which would hold both segments for a while |
| A late task delays its total, which then forms its own group | Detaching the task | The finished shards are no longer at risk meanwhile, and a chunk's shard set is fixed |
| A node on the sender adds a remote retry's sums | The retry joins its new host's total | The earlier attempt may be only paused. Both totals could then have the shard, and neither could be used |
| The sender verifies the weights | Each worker does | That costs 0.19 s a shard. The price: a total is lost if no live process maps its weights |

## Hosts that die young

A dead host still loses its total. The pool now estimates a total's lifetime L from its recent losses, and flushes at Young's interval, the root of 2 C L.
The cost C of a flush is assumed to be a sixteenth of a task; no other value was tried. At 9 s a task and L = 2 hours the interval is 90 s, so a healthy pool is unaffected.

`benchmarks.cliffs` on four cores of the loaded machine, one run each:

| Case | Share | Ideal | Ratio | Finished shards lost | Groups |
|---|---|---|---|---|---|
| `host-churn-3`, durable totals alone | 0.504 | 0.578 | 0.87 | 189, with 42 totals | 111 |
| The same, with early flushes | 0.503 | 0.510 | 0.99 | 84, with 42 totals | 203 |
| `host-churn-10`, with early flushes and quotas | 0.834 | 0.904 | 0.92 | 57, with 22 totals | 148 |

The lost shards show the gain. The last two runs skipped the comparison with the reference. The ratio overstates it, since the second run's hosts happened to be ready for less of the time.

**Workers are not forked from a template.** A worker's imports take 0.43 CPU-s, which is 0.05% of a lifetime of 50 steps of 16 s. They matter only in `host-churn-3`, whose hosts live 10 s.

## What went wrong

- **A sender was ranked first by the weights that it maps.** Under `RLIMIT_AS` workers have their own copies, so a paused aggregator kept the role, and the step stalled for 12 s. Only the test with real processes showed it.
- **Small models got no segment,** since the tables' reserves came from budgets that they lack. Every test passed; a run with faults showed 2,510 groups in 15 steps.
- **The weight cache was still chosen by the aggregator's whole budget.** For an 11M model at 227 MiB the reserves left the segment 1.6 of 3.9 bytes a value. With 48 shards on one host,
  a step had 8 to 13 groups and sent the peer 107 to 296 MB, against 2 groups and 33 to 50 MB before. The choice now uses the segment's capacity, which restores both figures.
- **An entry's tag repeats after 256 claims.** A writer that was paused for so long could publish into an empty entry. Its header gave it away, but as corruption, which counts towards a quarantine. It now costs only that total.
- **I expected to delete the reducer's growing inputs.** The peer's root still lists an open total as an input, or it would complete chunks without it.
- **Staging, open nodes and detached tasks were under 300 lines,** not 500. The segment and its two roles take 580, and `pool/` has grown by about 130 for the senders, inlets and segments.
