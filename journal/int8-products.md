# int8 matrix products

## Problem

Products take about 80% of a shard. Without bf16 instructions, `mixed` runs the same float32 FMAs as PyTorch,
so it cannot be much faster. `VPDPBUSD` has four times the peak of an FMA and twice that of `VDPBF16PS`, and
integer sums are exact on every CPU. The condition for keeping int8 was a held-out loss within the spread of
`mixed`, at 30M parameters and 30M tokens or more, and 1.25 times the speed on some instruction set.
**The speed is shown. The learning condition is not met:** the runs below have 5M tokens and no second seed at 30M,
and the fine-tune lies outside the spread. The more conservative recipes have no finished learning run.

## Design

`Panels` has a `Format`, and one blocked product and one tile serve all three formats. int8 added about 200
lines of C. Packing first makes a bf16 panel of 32 lanes with the existing code. The rotation, the maximum and
the rounding then combine whole vectors, so they need no shuffle and cannot depend on the vector width.

| Choice | Reason | Alternatives |
|---|---|---|
| Rotation of 64 terms | Two passes of 8 vectors, which fit AVX2's registers. An earlier probe gave 13% gradient error on SmolLM2, against 16% for 32 terms | 32 was not built |
| Fixed signs before the rotation | A constant row would otherwise become one value that is 8 times as large | Not measured alone |
| One scale for 512 terms | A float32 output is already summed in such blocks, so the inner loop has no scales | Groups of 128 cost 8% of the tile in the probe |
| Nearest rounding, in the head too | See the errors below | Stochastic rounding was not built |
| `VPMADDWD` on int16 pairs without VNNI | `VPMADDUBSW` saturates. With `VPSIGNB` it doesn't, but takes as many instructions | Rejected on paper |
| Attention stays bf16 | Its sums have 64 terms, too few to pay for packing | Not built |

## Recipes

Commit afec287 selects each product by `INT8_RECIPE`, and 367c67e removes that choice. This is the relative error of
the gradient against `full`, for pretrained SmolLM2-135M-Instruct and single sequences of 256 tokens:

| int8 products | Sequence 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| None (`mixed`) | 2.4% | 31.8% | 2.7% | 3.2% |
| Blocks: all three | 9.8% | 15.8% | 9.9% | 14.9% |
| Blocks: the two backward products | 3.9% | 33.4% | 4.4% | 4.0% |
| Head: forward | 3.3% | 33.4% | 5.2% | 3.8% |
| Head: input gradient | 4.5% | 31.3% | 4.2% | 4.0% |
| Head: weight gradient | 2.5% | 31.8% | 2.7% | 3.2% |

I expected the head to fail, since the probe had 369% with nearest rounding. Here it adds less error than the
blocks' forward products. This norm would hide a bias in the rows of rare tokens, which was not measured.
Sequence 1 has a large error even in `mixed`. It may be ill-conditioned; I did not find the cause.

On Zen 3, with two processes each on a full machine, the SmolLM2 fine-tune completed these steps in 690 s:

| `mixed` | Blocks in int8 | Blocks and head in int8 |
|---|---|---|
| 30 | 45 | 51 |

The last recipe is kept: it is the fastest, and the only one whose learning runs finished. If it proves too
inaccurate, the backward-only recipe is the next to try. Its forward pass is that of `mixed`.

## Learning

`python -m benchmarks.numerics.learning`, on Python's and Linux's documentation. Runs with one seed have the same
initial weights and the same batches.

| Model | Tokens | Seed 1: `"mixed"` | `"int8"` | Seed 2: `"mixed"` | `"int8"` |
|---|---|---|---|---|---|
| `tiny`, with 4 layers of width 128 | 1.0M | 5.184 | 5.195 | 5.163 (an earlier run) | 5.174 |
| `gpt2-30m`, 30.7M parameters | 4.9M | 5.244 | 5.252 | | |
| `llama-30m`, 30.4M parameters | 4.9M | 4.831 | 4.847 | | |
| `smollm2`, a fine-tune of 135M parameters | 0.2M | 2.572 | 2.579 | 2.574 | |

From scratch, int8 was 0.008 to 0.016 higher in all four pairs, so the difference is probably systematic. Three
`"mixed"` seeds of `tiny` span 0.022. The fine-tune's two span 0.001, and int8 lies 0.006 outside them.

The plan had two seeds, two recipes and PyTorch for each model. One `mixed` run of 30M parameters and 30M tokens
takes 7 core-hours on Zen 5, so the runs were cut to 4.9M tokens. The larger machine then turned out to have only
AVX2, and most of the plan did not finish.

## Speed

[docs/benchmarks.md](../docs/benchmarks.md#engine) has the medians. These are all the runs, in CPU seconds a sequence, alternated
on a Zen 5 whose other vCPUs were busy:

| Model | Set | `mixed` | `int8` | Ratio of medians | PyTorch |
|---|---|---|---|---|---|
| 30m | `avx512bf16` | 0.69, 0.41, 0.53 | 0.33, 0.33, 0.32 | 1.60 | 0.57, 0.60, 0.79 |
| 30m | `avx512vnni` | 0.77, 1.27, 0.91 | 0.65, 0.42, 0.35 | 2.16 | 2.10, 2.30, 2.62 |
| 30m | `avx512` | 1.09, 1.44, 1.11 | 0.96, 1.13, 1.01 | 1.10 | 2.54, 2.74, 2.61 |
| 30m | `avx2` | 2.94, 2.26, 2.14 | 1.76, 1.38, 1.35 | 1.63 | 1.88, 2.45, 2.35 |
| 355m | `avx512bf16` | 8.9, 10.1, 10.1 | 5.7, 6.8, 6.9 | 1.50 | 11.8, 13.2, 12.6 |
| 355m | `avx512vnni` | 17.4, 16.5, 21.4 | 7.4, 6.6, 8.1 | 2.37 | 45.9, 63.8, 49.2 |
| 355m | `avx2` | 43.4, 43.8, 50.0 | 19.8, 23.1, 24.0 | 1.90 | 42.9, 53.9, 57.6 |
| Llama | `avx512bf16` | 3.76, 4.81, 3.82 | 3.59, 3.66, 2.63 | 1.06 | 7.95, 8.77, 8.66 |
| Llama | `avx512vnni` | 7.34, 9.07, 7.21 | 5.36, 5.30, 3.71 | 1.38 | 17.8, 18.6, 23.1 |
| Llama | `avx2` | 18.3, 16.7, 16.5 | 12.7, 8.8, 8.8 | 1.90 | 16.3, 15.8, 14.8 |

`perf` under the same load, for two blocks of 355m and 8,192 rows of the head. The rest includes start-up.

| | Tile of the weight products | Attention's tiles | Packing to bf16 or float32 | Rotation and rounding | Epilogues |
|---|---|---|---|---|---|
| `int8`, `avx512bf16` | 48% | 7% | 13% | 6% | 2% |
| `mixed`, `avx2` | 76% | 5% | 6% | | 1% |

No tuning is kept. The rotation costs half as much as the plain packing before it. A likely cause is
that a weight gradient is computed one chunk at a time, so the layer's inputs are packed again for each chunk: eight
times 4M values for `ffn_down` at 355m. Keeping them packed would take 4 to 16 MiB more scratch memory. Without bf16
instructions attention runs float32 FMAs, and takes 20% of an int8 shard of 30m on `avx512vnni`.

Rows of 1 to 8 KiB map to few cache sets, so I padded the bf16 activations' rows by 64 bytes, in `Allocator.take`. The
bits were equal. Each figure is the sum over kernel calls of that quantile of 16 alternated runs, in seconds, for
the profile's shape on `avx512bf16`. The gain is inside the noise, so it is not kept; a quiet machine might show it.

| | Minimum | First quartile | Median | Third quartile |
|---|---|---|---|---|
| `mixed`, plain and padded | 0.831, 0.821 | 1.152, 1.026 | 1.262, 1.205 | 1.412, 1.369 |
| `int8`, plain and padded | 0.554, 0.524 | 0.672, 0.690 | 0.813, 0.816 | 0.978, 0.939 |
