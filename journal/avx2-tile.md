# The int8 attempt on AVX2

## Problem

The cheapest x86 workers have only AVX2, and a 355M attempt takes them about 20 s. The int8 tile is 67% of its profile, attention's tiles 9%, and packing 6%.

## Roofline

Without VNNI, 16 multiply-adds take a `VPMADDWD` and a `VPADDD`. Zen 3 has four vector ports, so 3.2 GHz would give 205 GOP/s. A loop on registers
reaches 165, and 78 to 125 when the machine is loaded. With 2,172 GOP at 165 and attention's 180 GFLOP at 101, an attempt needs 15 s.

## The loop in assembly

[Muon's tile](muon.md#the-avx2-tile) was the reason. The same macros serve int8 and the narrower tiles, where GCC had 12 register moves for 16 FMAs.
These are CPU milliseconds for 355m with 3 blocks. Builds alternated from call to call, at a load of 85, and give the same bits.

| | Weight products | Attention | All kernels |
|---|---|---|---|
| C | 2,292 | 427 | 2,810 |
| Assembly for the full float tile | 2,317 | 371 | 2,781 |
| **Assembly for every tile** | 2,186 | 311 | 2,589 |

**An idle machine gains less.** These are wall seconds for a quarter of 355m, in three alternating runs:

| | One thread | Eight threads, the better of two | Speed-up |
|---|---|---|---|
| b32b56b7 | 5.09, 5.34, 5.05 | 0.82, 0.82, 0.78 | 6.2, 6.5, 6.5 |
| 4967d9b0 | 5.03, 4.85, 4.89 | 0.82, 0.83, 0.78 | 6.2, 5.8, 6.3 |

One thread is at 0.76 of the roofline. Eight threads did not gain, and miss their target of 6.5 times one. [attempt-profile.md](attempt-profile.md#threads) lists what remains.

## Not kept

| Idea | Result |
|---|---|
| Two multiplications and then two additions | 94, 139 and 133 GOP/s in three products, against 93, 137 and 131 |
| Two rows of `a` in registers, and `b` loaded twice | 90, 133 and 129 |
| Winograd's inner product, which is exact in int16 and halves the multiplications | 205 against 166 GOP/s on registers, but 100 to 120 against 106 to 130 in a tile. Only 4 x 2 sums fit, so it has more loads |
| `VPSIGNB` and `VPMADDUBSW` | 164 against 166 on registers |
| `VPMADDUBSW` with sums of four terms in int16: six instructions instead of eight | 114, 119 and 109 against 95, 100 and 90, **with wrong results** |

The last one is exact only if one operand is clamped against saturation, and its residuals are added from a sparse list. By my estimate that affects 4% of
the groups of four for Gaussian values, and 12% beside an outlier, with a mispredicted branch for each row. That leaves about 10% of the tile, dependent on the data,
for a second packed format. One level of Strassen's algorithm is also exact in int16, and would save at most 12.5% of the tile for 1.75 times the packed bytes. Neither was built.
