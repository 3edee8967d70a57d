# A scale model of four real labs

## Problem

Commit 123f9b9 ran once on four labs of 15 hosts: 355m, int8, 512 sequences, `standard` faults, 100 ms, contended Zen 4 cores. Such a run
takes 64 machines, so nobody can iterate on it. The earlier `wan-local` had one link for the pool and the WAN, no delay, no faults and
peers at full speed, and showed none of that run's problems.

## Parameters

All were fixed from the real run and from 123f9b9 alone, before any other commit ran. Bytes shrink with the model, and durations with an attempt.

| | Real labs | Model | Derivation |
|---|---|---|---|
| Parameters | 354.8M | 22.7M | A quarter of the width and of the vocabulary. Bytes scale by 0.064 |
| An attempt, CPU s | 11 | 1.5 | Real: 0.26 useful cores x 45 s x 480 cores / 512. A context of 2,048 lengthens it. Times scale by 0.136 |
| A peer's interface; the WAN, Mbit/s | 1,000; 1,000 or 200 | 469; 469 or 94 | 0.064 / 0.136 |
| Round trip; launch delay; kill timers' step | 100 ms; 1 s; 20 s | 13.6 ms; 0.136 s; 2.7 s | x 0.136 |
| A peer's core, relative to Zen 5 | 5.6 / 11 | 0.24 | x 0.469 |
| The four peers, relative to that | Optimizer in 2 to 9 s | 0.7, 1.5, 0.33, 0.45 | The model's optimizer took 3 s of real time at 0.24 |
| Sequences a core | 1.07 | 1 | Seven shards on three hosts of two cores would take 1.5 rounds |

The 1.5 s were an estimate for a quiet machine. Beside a load of 50, attempts measured 1.66 to 1.74 s, which makes the links 10 to 15% too fast
and so understates gains. It was not corrected.

## Does it reproduce the run?

One run of 123f9b9 for each row, at a load of 50 to 80, in the real labs' seconds.

| Mbit/s | | Later steps, s | Useful cores | What happened |
|---|---|---|---|---|
| 1,000 | Real | 39 to 52 | 0.26 | Pools end at 12 to 26 s, the exchange takes 15 to 20 s |
| | Equal peers | 26 to 33 | 0.44 | The exchange takes 7 to 10 s |
| | **Unequal peers** | 33 to 40 | 0.36 | Pools end at 19 to 27 s, the exchange takes 12 to 15 s |
| 200 | Real | 61, 94 | 0.15 | Estimates up to 1,000; 16 plans; one owner of all chunks; a lab dropped |
| | Equal peers | 46 to 65 | 0.24 | Estimates within 26%; one plan a step |
| | **Unequal peers** | 50 to 110 | 0.15 | Estimates of 469 and 734; 8 plans; one owner of all chunks; two labs dropped |

**Wrong guess:** I first gave all peers the hosts' speed. Neither row appeared. The planner's faults need a peer whose event thread is late for its
ticks, which then sees a burst of acknowledgements. The real optimizer times gave the spread. Equal peers remain as the parts `equal-1000` and `equal-200`.

## Mechanisms

| Need | Chosen | Rejected on paper |
|---|---|---|
| A slow core | A CFS quota of 1 ms for each thread | One quota for the process lets the event thread run at full speed, and hides what threads gain |
| Delay without netem | A process between two TUN devices, with unsegmented packets | A TCP proxy ends congestion control and acknowledgements at itself |
| WAN apart from the LAN | `tbf` on the peer's interface, and on the lab's router behind it | Two interfaces would give a peer 2 Gbit/s |

## What does not scale

- The product's timers, and starting a worker or a verifier, take 7.3 times their real share. So do a peer's ticks and heartbeats, whose
  CPU time has 4.2 times its share. Step 1 and a restart are therefore too slow.
- A lab has 6 shards, not 128, so one more shard is 17% and the slowest attempt is less late. There are 65 chunks, not 778.
- A peer hears 15 workers, not 215. Its event thread still needed 1.4 attempts' time a step on a core like the hosts', against 8.5 / 5.6 = 1.5 at 16 labs.
- The table is for Zen 5. Elsewhere the scale follows a measured attempt, but the speed of a peer's core must be given.

## Rooflines, and the result

| Tier, for one step of the model | s |
|---|---|
| An attempt on a core of its own | 1.5 to 1.9 |
| The WAN's 35 MB at 1,000 and at 200 Mbit/s | 0.6 and 3.0 |
| The interface's 61 MB | 1.0 |
| The slowest peer's event thread, at the mean peer's 0.46 CPU-seconds (0.25 with one host and no faults) | 5.8 (3.2); it owns fewer chunks |

At commit 89ea55f the mean step is 1.07 times shorter than 123f9b9's at 1,000 Mbit/s, and 1.64 times at 200 ([figures](../docs/benchmarks.md#one-machine)). The goals
were 1.4 and 1.7. No quiet Zen 5 was available, and the load was 90 to 130. 123f9b9's first two means at 1,000 are between complete gradients, not commits,
since those runs ended in a call of `plan` with a newer option. What remains, by the timelines:

1. **Compute.** Attempts of about 2 CPU-seconds ended 2.5 to 3.7 s into a step. Other work and the hosts' quotas, which include the aggregators, were not told apart.
   At 1,000 Mbit/s the gradient was then usually complete 0.1 to 0.4 s after the last pool, against about 1.1 s in 123f9b9. So little of the exchange is left to hide.
2. **A true loss spike** in step 8 makes every lab hold its sums and start its verifier. That step took 8.3 to 9.4 s at 1,000 Mbit/s, and 123f9b9's took 6.3 to 7.0.
   Without it the ratio would be 1.15. The step stays in the figures.
3. **A peer's CPU time** rose from 1.0 to 1.8 s a step, with the canary and the verifier. Its event thread's only fell from 0.56 to 0.46, although it has lost the TLS.

## On a quiet Zen 3

`--quick --steps 8 --context-length 512 --attempt-seconds 1.3 --core-speed 0.6`, seeds 1 to 3, alternating, with both link rates at once. Other tenants
disturbed the first pair. All checksums are equal.

| Mbit/s | Mean step of 123f9b9, s | Of 44a696bc | Ratio |
|---|---|---|---|
| 1,000 | 2.87, 2.52, 2.72 | 2.46, 2.19, 2.13 | 1.16, 1.15, 1.27 |
| 200 | 7.58, 4.45, 4.75 | 3.48, 3.43, 4.01 | 2.17, 1.30, 1.18 |

**Wrong guess:** that a quiet machine would raise both ratios. Much of the earlier 1.64 came from the old planner's faults, which need load: it dropped labs only in the disturbed run.
At 200 Mbit/s the 31 MB alone take 2.3 s, so 1.7 would leave 0.4 s for the weights and the forward pass. At 1,000 the gradient is complete 0.1 s after the last pool.
A peer needs 1.4 to 1.6 CPU-seconds a step instead of 1.0 to 1.2, and its event thread 0.24 to 0.29 instead of 0.36 to 0.54.

The same at commit 6a04ec15, on 32 otherwise idle cores, with the three parts at once on ten cores each. All checksums are equal.

| Part | Mean step of 123f9b9, s | Of 6a04ec15 | Ratio |
|---|---|---|---|
| `1000` | 2.89, 2.84, 2.78 | 2.37, 2.39, 2.50 | 1.22, 1.19, 1.11 |
| `200` | 6.52, 4.78, 4.63 | 3.75, 3.68, 3.84 | 1.74, 1.30, 1.20 |
| `restart`: commits without the lab's attempts | 4, 3, 3 | 3, 2, 2 | |
