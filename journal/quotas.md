# Quotas: one finish time for a pool

## Problem

In the [main job](time-breakdown.md), half of the hosts had ended a step at 25.0 s, and 90% at 35.5 s. The scheduler had separate rules for a remainder of shards, for cores
that two steps share, and for late attempts. A healthy attempt moved only to a half-empty host. So 11 shards on 8 cores took two rounds of single threads beside
the next step, and a host that turned slow kept its shards. A model of the whole mesh gave one finish-time rule 4 to 5 s a step.

## Design

[The pool's page](../docs/internals/pool.md#scheduling) has the rules. The queue stays at the peer, and each dispatch divides it again. A quota is therefore no state:
shards can be added to the queue or taken from it until they start.

## Method

The simulated lab is one pool of `replay`, with `run_overlapped_steps` and an exchange of 12 s. A shard takes 10.5 s, hosts differ by 7%, and threads have their
measured int8 gain (4.1 times at eight). The standard faults spare the aggregators, whose lost totals would hide everything else. "Slow" takes 30% from another host
in every step. Each figure is the mean of two seeds of 6 to 10 steps, so differences under 0.5 s are noise. The spread is the time between the hosts' last attempts.

| Simulated lab | Limit, s | Step before | After | Spread before | After |
|---|---|---|---|---|---|
| 1 host, 7 shards | 9.2, or 10.6 with the exchange | 11.6 | 11.6 | | |
| 9 shards | 11.8 | 13.2 | 13.3 | | |
| 10 shards | 13.1 | 14.7 | 14.3 | | |
| 11 shards | 14.4 | 17.1 | 16.2 | | |
| 13 shards | 17.1 | 17.8 | 18.2 | | |
| 3 hosts, 26 shards, slow | 12.6 | 15.5 | 14.8 | 4.8 | 2.7 |
| 6 hosts, 58 shards | 12.7 | 14.9 | 14.3 | 2.9 | 1.9 |
| The same with 8 workers a host | 12.7 | 17.0 | 15.5 | 6.0 | 3.7 |

The rows with several hosts precede the last small changes. The final code, with [durable totals](durable-totals.md) on both sides and faults of the aggregators too:

| Simulated lab | Step before | After | Spread before | After | Reconciliations, CPU-s a step |
|---|---|---|---|---|---|
| 3 hosts, 26 shards, slow | 15.7 | 14.9 | 5.1 | 2.0 | 0.24, 0.25 |
| 6 hosts, 58 shards | 14.7 | 14.7 | 2.0 | 1.7 | 0.54, 0.68 |
| The same with 8 workers a host | 16.3 | 15.7 | 5.9 | 1.9 | 0.54, 0.64 |
| 25 such hosts, 244 shards; only two steps | 19.2 | 19.1 | 6.3 | 4.1 | 3.4, 3.7 |

Each `replay` is one run of seed 1, before durable totals:

| `replay` | Step before | After | Last sum before | After |
|---|---|---|---|---|
| `--pass-cpu-s 20`, on which the aim was 28 s. "After" is an early variant | 33.0 | 36.7 | 59.8 | 67.4 |
| Also `--cpu-s-per-gb 5.5 --pass-path-ratio 1 --path-stolen-exponent 1`, about today's peer | 18.6 | 17.9 | 34.5 | 31.9 |

In the first row the last sums wait for 4-core peers, and steps range from 18 to 70 s, so it cannot show a pool's gain. **The stage gains about 0.7 s, not the modelled 4.**
That model's median pool was 10 s too slow to begin with.

### Real processes

All ran on four cores of a loaded machine, and none was compared with the reference. So `hosts-local` has not run at its full size, and `large` not at all.

| Benchmark | Before | After |
|---|---|---|
| `hosts-local`, one host of 4 cores, 5 sequences: step, s | 6.0 | 6.1 |
| Two hosts of 2 cores, 5 sequences, two seeds: step; spread, s | 7.6, 7.0; 2.3, 1.4 | 7.5, 7.1; 2.2, 1.9 |
| `box --peers 1 --workers 4`, int8, alternated: fault-free tokens/s | 3,582, 3,406, 3,430 | 3,516, 3,267, 3,591 |
| With the delay | 3,493, 3,356, 3,438 | 3,849, 3,457, 3,461 |
| With the standard faults | 2,818, 3,203, 3,309 | 3,374, 3,097, 3,150 |
| `pool --workers 14 --sequences 9`, at the same time: tokens/s | 607 | 614 |
| `cliffs`, share of the ideal: `unequal-masks` | | 1.01 |
| `slow-hosts` | 0.81 | 0.80 |
| `pool-resize`: the loss of nine hosts; the tripling | | 0.75; over 1 |

The last two are not the pool's. A slow lab of `slow-hosts` has one host. After the loss in `pool-resize`, the two open steps take 23 and 25 s and the next ones 11.
In both, shards must leave the lab within the step.

## Each change

| Variant | Case | Step, s | Spread, s | Kept |
|---|---|---|---|---|
| Before | 3 hosts, slow | 15.5 | 4.8 | |
| Least advanced first, and moves from the latest host. A last round starts at once | The same, with faults of aggregators (before: 15.6 and 5.0) | 15.3 | 4.3 | Without that start |
| Shards beyond the cores start one shard time before the finish time. A move's transfer overlaps the work of its new host. A throttled worker is replaced if its host has no spare | 3 hosts, slow | 14.75 | 2.7 | Yes |
| Also a host's last shard waits until 0.85 shard times before it | | 14.6 | 2.5 | No. It is within noise, and costs a single host threads |
| A lag of 0.25 shards for a further thread instead of 0.1 | | 14.6 | 2.7 | 0.15 |
| Before | 6 hosts of 8 workers | 17.0 | 6.0 | |
| The above, where the newer step takes every core without an attempt | | 17.9 | 5.2 | No |
| The newer step waits for the older one's threads | | 15.9 | 5.5 | Yes |
| Also no penalty of half a shard on a host whose workers are busy | | 15.5 | 3.7 | Yes |
| Tasks of two shards instead of a second round, against 15.7 and 1.9 of the final code | | 15.9 | 2.2 | No |

- **My wrong guess was that the threads alone give the older step its priority.** A host with one late shard started seven attempts of the next step, paused them, and then had no
  worker for the older step's other shards. Those ran one after another on a single host. The scarce thing is the worker, not the core.
- Pausing an attempt at 95% held its worker for 4 s. One that has less than the lag left now keeps its thread.
- A pause of all hosts counted as the cost of their shards, and moved attempts afterwards. A long interval between two reports now counts only by its progress.
- My first real benchmark gave each emulated core a quota of 0.07. Three threads then took 13.6 s for what one does in 8.6, since they wait for each other's periods, and the step
  rose from 10.7 to 11.2 s. **Where threads gain nothing, this design loses.**

## Workers that die young

A task kept its activations only after two deaths. A pool of up to 16 workers now keeps them from the first attempt on, once a quarter of its latest attempts have died.
Simulated goodput of four functions, relative to immortal ones, for two seeds:

| Lifetime in shards | 1 | 1.5 | 3 |
|---|---|---|---|
| Before | 0.65, 0.64 | 0.69, 0.68 | 0.78, 0.78 |
| After | 0.70, 0.67 | 0.70, 0.74 | 0.82, 0.82 |

With 30 functions, saving every gradient boundary on other workers gained nothing (0.19, 0.26 and 0.35 against 0.21, 0.29 and 0.36), and is not kept. Holders, relays and reducers die as
young there. `cliffs` cannot show the gain: a new worker runs without its quota for a moment, so the earlier code already reached 1.0 and 1.7 of those cases' ideal.

## What remains

- With as many workers as cores, as in the labs of 20 and more hosts, the last shards are a short round with threads. It costs a tenth more CPU time, and its sums cannot hide behind it.
- With 25 hosts of 8 workers, the sum followed the last attempt by 8 s instead of 5, which cancels the gain. Tasks of two shards did not shorten that, so the cause is open.
- **A reconciliation is no cheaper.** It skips the sets' estimates while nothing can start or move, but pauses cause more reports. Its profile is flat, and the dispatcher and the threads were a third of it.
  Only reconciling the hosts that have changed would help.
- A host's cost is the mean since its attempts began, so a later slowdown shows late. A shorter window was not tried: the reported progress is not linear in time.
- One host was level already. On separate machines its attempts ended within 0.7 s in the median step before this change, and 0.8 s after. At the 90th percentile that was 4.3 and 2.0 s, with other changes between the two runs.
- Without threads and a spare worker, one more indivisible task is one more round, so a sample still adds one there.
- The design expected 400 lines less. About 370 went and 320 came: the rules for lone workers and for missing weights have nothing to do with the finish time.
