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
