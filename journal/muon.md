# Muon's arithmetic and cost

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
matrix negative eigenvalues, which grow 12 times an iteration. Groups of three have outliers. Pairs are as accurate as PyTorch.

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

In the AVX2 float tile, GCC 12 reloaded one sum from the stack in every iteration. With the third vector of `b` as a memory operand, a square
matrix takes 0.307 s instead of 0.357 (medians of nine; ranges 0.25 to 0.56 and 0.34 to 0.57), so a step takes 54 to 78 s. The engine has the same tile.
GCC still stores the sums in every iteration. Literal tile arguments did not stop that, and `-fira-region` gained nothing more.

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

## Not built

- **Owners or the pool compute the directions.** Four cores need at least 5 s a step with `avx512bf16` and 15 s with `avx2`. Only such an
  AVX2 peer can set the pace. An owner's result would add 29% to the WAN's bytes by an earlier estimate, and voters would not compute it themselves.
- **int8 products in the last iterations** could save about a third, but would not be `torch.optim.Muon`'s arithmetic.
