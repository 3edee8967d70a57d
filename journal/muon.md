# Muon's arithmetic and cost

Clipped steps have since got early directions too. [clipped-muon-steps.md](clipped-muon-steps.md) supersedes the latencies below.

## Problem

Every peer must compute the same bits, and five plain Newton-Schulz iterations cost 7.7 TFLOP a step at 355M parameters.

## Grouping iterations

For a wide matrix, several iterations can run on the small Gram matrix, with one product with X at each end. I simulated each
grouping with bf16 operands on a 256 x 1,024 matrix. A cell has the error against float64 in percent, and the largest singular value.

| Singular value i | `torch.optim.Muon` | 1+1+1+1+1 | **2+2+1** | 2+3 | 3+2 | 5 |
|---|---|---|---|---|---|---|
| 1 | 1.4, 1.09 | 0.4, 1.08 | 0.7, 1.07 | 0.7, 1.07 | 1.2, 1.06 | 0.2, 1.07 |
| i^-0.5 | 1.1, 1.14 | 0.9, 1.14 | 1.0, 1.14 | 1.0, 1.14 | 2.0, 1.14 | 1.9, 1.15 |
| 1 / i | 3.2, 1.20 | 2.5, 1.20 | 2.5, 1.20 | 7.1, 1.34 | 3.3, 1.22 | 1,985, 224 |
| i^-1.5 | 11.7, 1.20 | 8.7, 1.20 | 8.1, 1.20 | 12.1, 1.23 | 8.7, 1.20 | 34,855, 2,991 |
| i^-1.5, at 8 x 32 | 1.4, 1.13 | 1.2, 1.13 | 2.1, 1.13 | 2.2, 1.13 | 14.3, 1.13 | 8.1, 1.14 |

The plan was one group of five. It looks best on a random matrix, and **diverges on any realistic spectrum**: rounding gives the Gram
matrix negative eigenvalues, which grow 12 times an iteration. Groups of three have outliers. Pairs are as accurate as PyTorch on these spectra.
They [diverge on others](bugs/muon-paired-iterations-diverge.md), so numerics version 6 has none.

The norm is the root of the first Gram matrix's trace. It, the term `a X` and the final scale go into the small factor, so no
elementwise pass over X remains.

## CPU-seconds a step

GPT-2 355M: one matrix of each shape, times its count. One thread of a Zen 5 VM under a load of 40, which also lowered the peak.
Variants alternated; the cells have all three runs. Every instruction set gives the same bytes.

| | TFLOP | `avx512bf16` | `avx512` | `avx2` |
|---|---|---|---|---|
| Plain | 7.7 | 23.3, 22.5, 22.0 | 46, 44, 58 | 120, 132, 119 |
| Lower triangles only | 5.4 | 16.6, 17.2, 16.7 | 33, 31, 43 | 89, 94, 87 |
| Pairs only | 6.7 | 20.8, 20.5, 24.8 | 39, 37, 37 | 112, 105, 101 |
| **Both** | 4.5 | 22.1, 13.9, 14.6 | 36, 26, 26 | 83, 77, 75 |
| Measured peak, GFLOP/s | | 376 | 203 | 100 |
| Roofline, and the median's share of it | | 11.9, 0.82 | 22, 0.84 | 45, 0.58 |

`scalar` took 147 s. Mirroring and packing each add about 7% to the tile's time.

## The AVX2 tile

A Zen 3 core at 3.2 GHz has two FMA units of 8 lanes: 102 GFLOP/s, and 101 measured. **The roofline is 44 CPU-seconds a step** for GPT-2 355M,
40 for the recipe's Llama (4.0 TFLOP), and 324 at 1.3B (32.7 TFLOP). The products ran at 0.51 of it. The tile needs all 16 registers, and GCC 12
stored every sum to the stack in every iteration.

The vCPUs share cores with other work, so the peak moved between 70 and 100 GFLOP/s. Builds therefore alternated from call to call in one process,
with a peak loop after each call, at a load of 55 to 70. No variant changes a bit.

| Change | GFLOP/s for 1,024 x 1,024, 1,024 x 4,096 and 4,096 x 1,024: before | After | Kept |
|---|---|---|---|
| The loop in assembly | 35, 39, 51 | 59, 61, 74 | Yes |
| Pieces of 128 depths, so that `b` stays in L1 | 59, 61, 74 | 57, 59, 79 | No |
| Pieces of 64 | 59, 61, 74 | 56, 57, 71 | No |
| A lower triangle skips a strip's columns above the diagonal | 63, 57, 69 | 64, 58, 70 | Yes |
| Blocks of 192 lanes instead of 96 | 64, 58, 70 | 64, 58, 69 | No |

Three attempts in C failed to remove the stores: a memory operand for one vector of `b` (14% faster on Zen 5), `-fira-region`, and literal tile arguments with a `do` loop.
I also expected L2's bandwidth to be the next limit, at 21 bytes a cycle. The pieces show that it is not.

| Shape | 256 x 1,024 | 1,024² | 1,024 x 3,072 | 4,096 x 1,024 | 512 x 2,048 | 2,048² | 2,048 x 6,400 | 6,400 x 2,048 |
|---|---|---|---|---|---|---|---|---|
| Share of the peak, before | 0.49 | 0.56 | 0.52 | 0.58 | 0.54 | 0.59 | 0.56 | 0.59 |
| After | 0.76 | 0.86 | 0.83 | 0.90 | 0.84 | 0.89 | 0.89 | 0.83 |

The last four are the shapes of 1.3B. The AVX-512 modules' loops have no vector spill. [avx2-tile.md](avx2-tile.md) has the engine's gain.

## Latency

`python -m benchmarks.numerics.muon`: the chunks arrive during 5 s, and the latency is from the last one to the record.
`avx512bf16`, under a load of 32 to 49. Each row adds one change.

| | Latency, s | CPU-seconds of all passes | Peak MiB |
|---|---|---|---|
| A pass's three threads compute the matrix of their chunk. They wait for the same one | 15.2, 16.1, 18.9 | 20 to 21 | 3,920 |
| A thread computes later matrices instead of waiting | 8.3, 8.8, 7.9 | 17 to 20 | 3,940 |
| Three more threads | 3.7, 7.0, 3.9 | 20 to 21 | 4,010 |
| **Those start when a matrix's chunks have arrived** | 1.6, 1.7, 3.9 | 18 to 20 | 4,070 |
| AdamW | 0.8, 2.5, 1.3 | 3.0 | 4,510 |

A clipped step has the third row's latency, since the clipping factor enters the momentum. Early work stops once the chunks so far
exceed `clip_norm`.

### On AVX2

The same benchmark with the gradient delay, on a 32-vCPU Zen 3 that ran these six cases at once and nothing else. Commits b32b56b7 and 4967d9b0 alternated.
The second has the assembly tile, and seven direction threads instead of three. They share one queue: with fixed shares, each would get one
of a Llama block's seven matrices, whose costs differ 15 times. Each cell is a first step, so it includes page faults.

| Model, cores | Gather, s | Latency before, s | After | CPU-seconds before | After |
|---|---|---|---|---|---|
| 355M, 8 | 5 | 20.9, 20.0, 16.6 | 9.3, 9.0, 7.0 | 128, 124, 107 | 90, 86, 75 |
| 355M, 8, clipped | 5 | 21.9, 21.8, 20.1 | 11.9, 11.4, 10.4 | 128, 125, 117 | 88, 83, 79 |
| 355M, 3, clipped | 0 | 36.9, 37.5, 33.8 | 25.0, 24.7, 21.5 | 110, 112, 101 | 74, 74, 65 |
| The recipe's Llama, 4 | 5 | 23.8, 23.8, 21.1 | 15.5, 14.8, 11.6 | 106, 106, 96 | 77, 74, 62 |
| 4 blocks of 1.3B, 8 | 0 | 26.4, 27.4, 24.3 | 16.2, 15.8, 12.4 | 141, 142, 132 | 103, 97, 82 |
| 1 block of 1.3B, 1 | 0 | 34.8, 35.0, 30.2 | 24.0, 24.8, 20.0 | 35, 35, 30 | 24, 25, 20 |

Eight cores are 2.1 times as fast as three, not 2.7. They are 92% busy, but each is slower, as hardware threads would be. The event thread's
longest delay rose from 22-99 ms to 30-113.

The thread count by itself, with only these three cases at once. They took 55 to 73 CPU-seconds.

| Latency after a gather of 5 s | Three threads | **Seven** |
|---|---|---|
| 355M, 8 cores | 11.2, 9.9, 8.9 | 5.8, 4.9, 5.1 |
| The same, clipped | 11.7, 11.1, 10.4 | 8.6, 8.3, 9.1 |
| The recipe's Llama, 4 cores | 11.9, 10.9, 10.9 | 10.3, 10.1, 10.0 |

| CPU-seconds of a step at 355M, from `perf` at a load of 68 | |
|---|---|
| The tile | 58 |
| Packing, mirroring and epilogues | 5.7 |
| BLAKE3 of the state, the versions and the gradient | About 3.5 |
| Page faults, from the third step on | 1 to 2.3 |
| Decoding, with the norm, the blend, and the update in the preview and in the application | 1.4 |
| Prediction, copies and encoding of the next version | 0.9 |

So everything but the products takes 7 to 8 s, and only hashing is worth a look.

**A clipped step repeats little but overlaps nothing.** The benchmark's step exceeds `clip_norm` with its first chunks, so it wastes no work. A step whose norm is
1.1 times `clip_norm`, spread evenly, would discard what was computed during 83% of the gather. Its latency is the same: stale directions leave the queue.

### In a real peer

A lone 8-core Zen 5 peer with a pool took 4.8 to 6.8 s for a step's first evaluation at 355M, mostly on 4 to 6 cores. Only a lone member evaluates every step twice.
The last second or so uses at most three cores, which is the thread count of the hashing pass.
Keeping glibc's empty heaps for the directions, with `MALLOC_TOP_PAD_` at 64 MiB, gained nothing in the benchmark: 2.5 against 2.8 s of system time in four steps of 12 blocks.

## From the gradient to the next weights

With two open steps, each second of this latency can cost half a second a step. On 8 Zen 5 cores, 22 CPU-seconds need 2.8 s.

### Streaming the version

The pool now gets each chunk of the version from the preview. The table has one run each of four real labs at 355M, with 512 sequences, 1 Gbit/s and clipped steps.
The second run has other changes of that hour too. Both have the default switch interval.

| Seconds from the complete gradient: minimum, median, maximum | After the evaluation | Streamed |
|---|---|---|
| To the pool's first chunk | 3.1, 5.5, 8.6 | 0.0, 0.1, 1.5 |
| To the last encoded delta | 3.7, 6.6, 11.3 | 5.1, 6.5, 11.5 |
| To the record | 3.1, 5.5, 8.6 | 5.6, 7.8, 14.1 |
| A step: median, mean | 22.9, 23.4 | 19.9, 23.3 |

Forward passes start 5.4 s earlier. **But the last delta is no earlier, and the mean step no shorter.** I expected the delta encoders to use the idle cores. Instead the
evaluation became 2.3 s slower, probably because the encoders and the start of the attempts compete for the GIL. In both runs the exchange took far longer than the evaluation.
In the benchmark on 8 AVX2 cores, the first chunk takes 0.1 s, the last 7.5 to 8.4 s, and the record 8.0 to 9.0 s.

### Idle cores

Real peers left 1 to 3 of 8 cores idle during the directions. To get about Zen 5's ratio of products to other work with AVX2, I ran the benchmark with `ns_steps = 1`, 12 blocks and half
the vocabulary, on 8 quiet cores. A busy event thread runs Python for 4 ms of every 10, which is a real lone peer's share. Variants alternated, six times each.

| Pass threads, GIL switch interval | Idle event thread: median latency and range, s | Busy | Busy: idle core-seconds | Busy: longest delay of the event thread, ms |
|---|---|---|---|---|
| 3, 5 ms | 1.67 (1.53-1.85) | 2.21 (1.93-2.47) | 6.1-9.5 | 12-30 |
| **3, 0.5 ms** | 1.81 (1.51-2.02) | 1.83 (1.56-2.07) | 4.4-6.5 | 22-27 |
| 7, 5 ms | 1.61 (1.49-1.74) | 1.91 (1.69-2.44) | 5.5-8.5 | 19-35 |
| 7, 0.5 ms | 1.64 (1.60-1.87) | 1.54 (1.47-2.13) | 3.1-5.0 | 25-52 |

So GIL waits reproduce the idle cores. The shorter interval is not measured on real peers. Seven pass threads would gain 0.15 s more until the last chunk, and the rest in the check of the inputs,
for which the weights no longer wait. I kept three, since the next step's exchange needs the same cores.

### The rest

- **The gradient's fsync** ends 2 s or more before the evaluation. **Applying** takes 0.2 to 2.4 s after the commit. No evaluation of either run started late.
- **The stored version's hash** runs on its own queue while the attempts compute.
- **Early directions** are no longer computed after a clipped step. That is untimed, and cannot help these runs: a norm of 20 to 30 times `clip_norm` stops them with the first chunks.
- **A fresh peer's start** had 7 of 13 sampled seconds on one core in the kernel, presumably in `posix_fallocate` of the state's tmpfs files. On a machine with fast page faults,
  `MADV_POPULATE_WRITE` on 8 threads took 0.24 to 0.39 s for 1.4 GB, against 0.40 to 0.43. It is not built, and untested where page faults are slow.

## Which peers set the pace

With the delay, a step takes at least the longer of its computation and its exchange plus this latency. In the recipe, 16 labs of 120 cores compute 2,048
sequences: 6 s with Zen 5 workers (5.6 s an attempt), and 21 s with Zen 3 (20 s). `plan` gives 9.4 s for links of 1 Gbit/s.

| Peer | From the first chunk to the record | With Zen 5 workers | With Zen 3 workers |
|---|---|---|---|
| 4 cores, `avx2` | 15 to 21 s, measured | **Up to doubles the step** | At worst ties with the computation |
| 8 cores, `avx2` | 10 to 14 s, measured for GPT-2 | **Sets the pace** | Does not |
| 4 cores, `avx512bf16` | The gather, or 5 to 8 s, estimated from the CPU-seconds | Only if the step is clipped | Does not |

At 1.3B, the shapes' rates give about 390 CPU-seconds on AVX2: 49 s on 8 cores. An attempt costs under four times as much as at 355M, and Muon eight times.

## Not built

- **Owners or the pool compute the directions.** Only this would help AVX2 peers and 1.3B, since the tile has at most 20% left. Voters would not compute
  the directions themselves. The estimates below are for four labs with four-core AVX2 peers, and a clipped step at 355M.
- **An earlier clipping factor.** Owners could announce their chunks' square sums, but the reduction and the gather overlap, so the last sum is late. Clipping
  Muon's matrices by the previous step's norm would allow the overlap, with other bits than `clip_grad_norm_`.
- **int8 products in the last iterations** could save about a third, but would not be `torch.optim.Muon`'s arithmetic.

A step measures 59 to 66 CPU-seconds, of which the directions take about 55. They are 604 MB of bf16, and a peer receives 1,520 MB a step without them.

| Who computes the directions | A peer's CPU-seconds | Further MB each way | Latency at 1 Gbit/s, at 200 Mbit/s | Shortest step at 1 Gbit/s |
|---|---|---|---|---|
| Every peer | 63 | 0 | 16 s, 16 s | 16 s, by the CPU |
| Owners | 22 | 453 | 6 s, 18 s | 16 s, by the link |
| Each peer's pool | 8 | 604 | 6 s, 25 s | 17 s, by the link |

At 1 Gbit/s, either saves 10 s of latency, which is 5 s a step while latency is the limit. Neither lowers the shortest step, and both lose at 200 Mbit/s. The pool wins clearly only if it has its own
fast link to the peer, and its hosts' results would need audits. Eight cores save 7 s with no further bytes.
