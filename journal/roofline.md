# The model behind `plan`

`plan` has to answer in seconds, without a corpus, and the benchmarks need the same formula as their roofline.

## Kernel speed

| Option | Verdict |
|---|---|
| Time a shard of the real model | Rejected: 355m needs 4 GB of state and about 9 s a shard |
| A table of processors | Rejected: it would be wrong for every processor not in it |
| Time 2 layers and at most 4,096 tokens of vocabulary, and scale by FLOPs | Chosen: 4 s in all for 355m |

At first it measured one core alone: 293 GFLOP/s for 30m on Zen 5. With all 32 vCPUs busy a worker gets 195, so the default was a third
too optimistic on such a machine.

## Bytes

A sum of k shards is taken as 6.0 + 0.65 log2(k) bits a value. Embedding rows of absent tokens are free, and Heaps' law
estimates how many occur; its constants are a guess that was not fitted.

| MB into a peer each step | Predicted | Measured |
|---|---|---|
| `box` | 240 | 234 to 244 |
| `pool`, 128 sequences | 45 | 43.7 |
| `full-size`, 2 GB, steps 2 to 4 | 2,580 | 3,435 |

The first version assumed direct fan-in for every pool of up to 16 workers. Two peers with 4 workers at 50 Mbit/s then had a
"roofline" of 24 s and ran in 8 s, because a pool behind a slow link switches to relays. The model now switches too.

## Overheads

The first guesses were 1.15x from the roofline to a step, and 1.25x more under faults. Both were wrong, in opposite directions.
`box` runs at 1.33 to 1.4 times its roofline, mostly from waiting for the slowest of equal workers. Faults add 1 to 19% to its median
step. The constants are now 1.3 and 1.1. They come from compute-bound runs, and a step that a link bounds may be faster than
predicted. The model ignores per-message costs, so it is far too optimistic for the 1m model.

## Dividing the step as the leader does

The model gave every lab shards, and was 180% too high for uneven labs. It now calls the leader's functions, counts relayed weights
at 0.69 of their size, and adds a quarter of the shorter of compute and transfer to each phase. The default kernel speed is measured with
all cores busy: 188 GFLOP/s for 30m on Zen 5, which moved `box` from -33% to between +8 and +15%. The overheads were not fitted again.
Uneven labs are now 46% too low, because the real leader misjudged two links (wan-traffic.md).

## Pools without spares

`pool` with 200 sequences on 200 workers took 21.2 s under faults, and the model said 12.6. A dead worker's shard waits until the others
have finished, and then takes 0.7 of a shard's time (step-tail.md). The model now adds that, times the probability that a worker of such
a pool dies. Nothing was fitted. The error went from -40% to -13%, and that of `full-size`, whose short runs had no kill, from -3% to +14%.

## Cores, threads and rounds

The model counted workers, each on a core of its own. It could not describe 200 workers on 120 cores, and it was silent
about the recipe, whose 3,200 one-core workers had 2,048 sequences. Now a host takes shards x CPU time / cores, plus the
serial 6% of one attempt. The peer receives one gradient for each round of attempts, and the all-reduce can overlap only
the last backward pass. Computed for 355m, 16 labs, 2,048 sequences, 200 GFLOP/s and 1 Gbit/s:

| A lab holds | Predicted step, s | Core time in shards |
|---|---|---|
| 200 workers, each alone on a core (the old recipe) | 23.5 | 32% |
| 15 hosts of 8 cores (the new recipe) | 24.8 | 50% |
| 8 hosts of 8 cores | 38.8 | 60% |

The recipe keeps 15 hosts: it gives up 5% of the speed for 40% of the cores. The factor 1.3 was fitted before attempts had
threads, and alone limits the share to 77%. It has not been fitted again.

## A check with threads

355m on hosts of 8 cores and 207 GFLOP/s, 303 with int8, under `standard`. The best single factor is 1.29, so 1.3 stays.

| Run | Predicted with faults, s | Measured median, s | Error |
|---|---|---|---|
| `hosts`, 128 sequences | 22.0 | 19.4 | +13% |
| The same with int8 | 16.0 | 16.4 | -2% |
| 32 sequences | 9.9 | 11.4 | -13% |
| 200 sequences | 34.0 | 34.5 | -1% |
| 480 sequences | 68.2 | 66.5 | +3% |
| `uneven-hosts` | 53.7 | 50.7 | +6% |

`plan --simulate` gives 31 to 40 s for the first row, and 16 to 19 s without faults. That depends on the number of the scaled model's chunks:
one such pool under `standard` takes 14 to 34 s a step with 28 chunks, and 13 to 14 s with 224. No setting was found that predicts a step.

## Two open steps

The longest of the busiest resource and half the latency is exact only if nothing varies. Mean value analysis of two steps gives
(L + r x the sum of D² / L) / 2, for a synchronous step L and the busy times D of the pool, the link and the optimizer pass. r is 1/2 for constant times and 1 for random ones.
**r = 2/3 was chosen from these runs, so they do not validate it.** Each is one run of four real labs under `standard`.

| Run | Measured, s | Before | r = 1 | r = 2/3 |
|---|---|---|---|---|
| AVX2 hosts, 512 sequences, 1819737c | 34.4 | 32.2 | 38.1 | 33.9 |
| AVX2, 15 + 3 + 3 + 3 hosts, 200 sequences | About 32 | 31.4 | 37.4 | 33.5 |
| Zen 5, 200 Mbit/s, 512 sequences, 0c4f4ad0 | 23.4 | 25.0 | 28.1 | 25.0 |
| Zen 5, 15 + 3 + 3 + 3 hosts, cc6e0574 | 17.1 | 10.1 | 13.9 | **12.6** |
| Synchronous: AVX2; Zen 5 | 45.7; 21.2 | 46.5; 18.2 | The same | The same |

In the fourth row the peers' coding and merging threads waited for the GIL, which the model omits. So did the earlier pipelined runs of 23 to 24 s, which it puts at 13.
r = 1 also predicted almost no gain from the delay for lone workers at 200 Mbit/s.
