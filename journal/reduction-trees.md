# Summing a pool's gradients

**Superseded** by the groups and the global chunk order of [the pool](../docs/internals/pool.md#gradients). Waves and credit [deadlocked](pool-stall.md); nodes still belong to shard sets.

**Problem.** With 128 tasks of the 30M model, direct fan-in puts about 2.6 GB a step on the peer's
link. The target is one fp32 gradient, 120 MB, while about four workers die in each step.

Real runs used one 32-core AMD Zen 5 that other jobs loaded heavily, with workers of 1/8 core in
network namespaces (1 Gbit/s for the peer, 600 Mbit/s for a worker). Compared variants ran at the
same time, once each, so differences under about 5% are noise. Simulated runs used the real pool
code with shards of 10 s, and no cost for bytes or CPU.

## Nodes belong to shard sets

The first plan was trees over workers, in which a reducer forwards what it has after a bounded wait
and late work follows in another wave. Each further wave costs the peer another gradient, and
arbitrary partial sums can overlap, which needs rules against livelock.

Instead a node has a fixed shard set and forwards a chunk only when it is complete. Tasks and waves
are only ever split, so all sets form a laminar family, and an overlap is always a plain duplicate.
No wave number is needed on the wire: a stale root's sum is either usable whole or rejected whole.
The fear behind the bounded wait was that each reducer death forces a recomputation. It does not,
because children retain their sums, and the new holder asks only for what its own parent lacks.

| How long a reducer waits (simulated, 200 workers, 128 shards, `standard`, 20 steps) | Goodput / fault-free | Waves a step |
|---|---|---|
| Until its shards are complete | 0.927 | 1.0 |
| 0.2 s after half the tasks have finished, then the wave is split | 0.926 | 3.1 |

The step waits for the late shard either way. The bounded wait was the setting `reducer_wait_s`,
present up to commit 0e7287a and removed by 74f914e. A wave is still split when full workers wait
for a task that has no worker.

## Trees, stripes and all-to-all

Real, 50 workers, 32 sequences, `standard` faults. Rows in one group ran together.

| Reduction | Tokens/s | Slowest step | Into the peer, MB a step |
|---|---|---|---|
| Fan-in 12, 9 stripes in the step examined, on computing workers too | 2,380 | 15.0 s | 37 |
| Fan-in 12, one stripe, on idle workers | 2,496 | 14.3 s | 37 |
| Fan-in 4, one stripe, on idle workers | 2,439 | 14.3 s | 37 |
| Direct fan-in, weights still relayed | 2,533 | 13.4 s | 659 |
| | | | |
| Fan-in 12, on idle workers (the default) | 2,423 | 13.9 s | 37 |
| All-to-all: fan-in 32, 32 stripes | 2,326 | 15.1 s | 37 |

What matters at 1/8 core is who reduces, not the shape: any node on a computing worker lengthens
that worker's task, and the step waits for it. One stripe left a tail of 0.10 to 0.15 s after the
last attempt, against 0.01 to 0.07 s for many. All-to-all also needs memory for one sum from every
task, and a connection from every task to every node. It did not fit a 1 GiB cap, where it fell back
to direct fan-in (the fourth row, by accident), so its group ran at 3 GiB.

The first rule used computing workers whenever an idle reducer would have received more than four
gradients. That guess was wrong here: one reducer handled eleven. It is right when links are the
limit. So idle workers now come first, and the load is spread over all workers for 30 steps once
sums have twice arrived long after they were computed. That fallback is tested in the simulator only.

A stripe has at least 2M parameters. With the 1M model, each task otherwise opened several new TLS
connections a step for 13 ms of compute. The gain of this limit was not measured by itself.

## Credit

The first design granted each sender its lowest missing chunks. The engines emit a stage's chunks in
their own order, so a grant would have named chunks that come last. Credit is now a window, and the
sender chooses the order. A full reducer admits only chunks that it has begun.

The simulator then found what the reasoning had missed, each in about one seed of 300:

| Finding | Cause | Fix |
|---|---|---|
| A stall that never ended | In a peer's first step the timescale is the elapsed time, and the timeout was a whole timescale | Half a timescale |
| A full reducer that never asked for acknowledgements | Its unmerged inputs were not counted, and releases sent no new credit | Both |
| A reducer at four times its budget | The window came from the largest sum so far, and the first one is the tiny loss chunk | Start from the layout |
| Six nodes on one worker | Replacements went to the least loaded healthy worker, without a limit | Streams are bounded by the budget |

Inputs are merged in one pass when a chunk is complete: one merge of eight terms costs 2.5 times
less than seven pairwise ones.

At 355M and 2 GB the planner leaves 84 MiB for retention, about a fifth of a gradient, so one late
shard would block every other worker. Sums therefore borrow the space of the weights that the
backward pass has left, and an idle reducer borrows the retention budget. This follows from the
budgets; its gain was not measured.

## Lag under congestion

A sender reports the age of its oldest unconfirmed sum. With 800 workers on 32 cores, a fixed limit
blamed up to 44 workers in one step, and 2 of the 6 steps examined lost their trees: moving roles
added to the congestion. Each blame now raises the limit by 10%, and the excess decays with each
step. This change was not measured by itself.

## Waiting for weights is not always a busy link

Spreading nodes over all workers whenever attempts had waited long for weights also fired at 1/8
core, where that wait is TLS work. Five of six steps then used 12 stripes and took 16 to 22 s,
against 15 s for the one that used idle workers. The rule now needs at least half a core.
