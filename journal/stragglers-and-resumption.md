# Stragglers, deaths and resumption

**Superseded** by [core-scheduling.md](core-scheduling.md): attempts move instead of being hedged, and the handover is gone ([step-tail.md](step-tail.md)). Resumption from boundaries remains.

**Problem.** With one shard a worker, the step takes as long as its unluckiest shard. Under
`standard` faults, 128 tasks have about six slow workers and two or three deaths in every step.

Simulated figures use the real pool code with 200 workers, shards of 10 s and no cost for bytes or
CPU, over 10 to 20 steps. Real ones come from the `pool` scenario on a 32-core AMD Zen 5 that other
jobs loaded heavily, so they vary by 20% from run to run.

## Finding slow workers

| Signal | Time until the hedge, in a real step of 14 s | Outcome |
|---|---|---|
| Progress against the median | Not built | Waiting for weights looks the same, and a slow worker reports a stage only after seconds. |
| CPU time over the wall time in which the worker could compute | 4 to 8 s | Sharp (it measured factors of 8 to 14), but a slow worker spends seconds on downloading its first stage. |
| + weight chunks received against the median | 1.8 to 7 s | It missed a third: a slow worker that only downloads nearly keeps up with others that also compute. It is kept for slow links. |
| + a probe of 80 ms at the start of the step | 0.5 to 4.3 s, mostly under 2 | It also covers idle workers. Before it, one step took 31 s: a reducer and then a spare were slow. |
| + a missing probe counts as slow | 1.0 s in the step examined | A worker at 1/80 core can take seconds to send its report. |

Wrong guesses:

- The reference was each worker's last known share. When a whole pool slowed down, the first to
  report were replaced. The reference is now the median within the step.
- That median failed in turn with two tasks: a straggler and its slow hedge outvoted the healthy
  worker. Under eight measurements, the pool's history is the reference.
- Task sizes followed each worker's last cost. On a contended host, that gave large tasks to whoever
  had been lucky. The cost is now a moving average, and factors under 1.5 are ignored.
- Replacing a straggler by a launch was allowed in any pool. A pool of two on a contended host
  replaced 38 healthy workers in 36 steps. It now needs six healthy workers, and three quarters of
  the pool.
- Spares took 2.2 CPU seconds for a shard that took others 1.65, in page faults on their first
  task. An idle worker now touches its arena.

## Restarting against resuming

| Simulated, 128 shards | Goodput / fault-free |
|---|---|
| Restart | 0.61 |
| Resume from gradient boundaries, on one spare | 0.78 |
| + probe, activations, and a handover between two spares | 0.93 |

The surprise was that saved activations gain nothing by themselves. A worker with enough memory
keeps its inner activations, and a spare has to repeat the forward pass to get them back, whichever
boundaries it has. That costs up to a third of a task. But it can be done in parallel: one spare
resumes the top quarter of the remaining stages, while a second repeats the forward pass of the rest
and then takes over. The probe contributes little to the last row, because simulated workers do not
wait for weights. The fake engine also skips the forward pass of stages whose outputs are saved, so
the row is slightly optimistic.

| `checkpoint_interval_s` (simulated) | inf | 1.5 | 0.4 | 0 |
|---|---|---|---|---|
| Goodput / fault-free | 0.61 | 0.80 | 0.93 | 0.94 |

Checkpoints are not free. On 50 real workers with 32 sequences, they raised the CPU time of a shard
from 1.66 to 1.80 s, and with only three kills in seven steps restarting won, by 2,544 tokens/s to
2,423. The default of 0.4 s suits the large pools that the system is for; it also means that shards
of under about half a second, as in `box`, are hardly ever checkpointed. A pool that rarely loses a
worker should set `inf`. Adapting the interval to the observed deaths was not built.

## Without spares

| Simulated, `standard` | Goodput / fault-free | Limit |
|---|---|---|
| 200 shards on 200 workers | 0.56 | One of about 14 launches a step is often ten times slower. |
| + repeating overdue launches | 0.61 | A death late in the step waits for a launch, then resumes alone. |
| 800 shards on 200 workers | 0.83 | A failed task's four shards make a fifth round. |
| 28 shards of 0.4 s on 7 workers | 0.87 | The same. With four such pools, nearly every step has one. |

A straggler's task is split only when another worker is idle. Splitting at detection would gain
nothing, since nobody could start it, and would lose the work if the straggler recovers.

A batch slightly smaller than the pool is thus much cheaper than an equal one: 128 shards on 200
workers give about the same goodput as 200 do.

## Result

Real, 200 workers, 128 sequences. Only the last two rows ran back to back.

| Version | Mean step under `standard` |
|---|---|
| CPU share and weight counts, one spare | 19.9 s |
| + probe and handover | 16.8 s |
| Final | 15.6 s (8,387 tokens/s) |
| Final, without faults | 13.9 s (9,428 tokens/s) |

The host's speed drifts: ten minutes earlier, a fault-free run needed 17% less CPU time for a shard and
gave 11,420 tokens/s. So the ratio is 0.89 for like runs, and 0.73 against that one.
