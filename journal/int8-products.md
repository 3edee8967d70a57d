# int8 matrix products

## Problem

Products take about 80% of a shard. Without bf16 instructions, `mixed` runs the same float32 FMAs as PyTorch,
so it cannot be much faster. `VPDPBUSD` has four times the peak of an FMA and twice that of `VDPBF16PS`, and
integer sums are exact on every CPU. The first condition for keeping int8 was a held-out loss within the spread of
`mixed`, at 30M parameters and 30M tokens or more, and 1.25 times the speed on some instruction set. Only the speed
was shown, so 2ce86e0 removed it. The runs on 33M tokens under [Learning](#learning) then met the condition, and
1b86073 restored it. The criterion is now the time to an equal loss. `mixed` stays the default: no long run has used
int8, and the one fine-tune lies outside the spread.

## Design

`Panels` has a `Format`, and one blocked product and one tile serve all three formats. int8 added about 200
lines of C. Packing first makes a bf16 panel of 32 lanes with the existing code. The rotation, the maximum and
the rounding then combine whole vectors, so they need no shuffle and cannot depend on the vector width.

| Choice | Reason | Alternatives |
|---|---|---|
| Rotation of 64 terms | Two passes of 8 vectors, which fit AVX2's registers. An earlier probe gave 13% gradient error on SmolLM2, against 16% for 32 terms | 32 was not built |
| Fixed signs before the rotation | A constant row would otherwise become one value that is 8 times as large | Not measured alone |
| One scale for 512 terms | A float32 output is already summed in such blocks, so the inner loop has no scales | Groups of 128 cost 8% of the tile in the probe |
| Nearest rounding, with the targets' entries outside the head's products | [The head's bias](#the-heads-bias) | Stochastic rounding, in an emulation |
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
blocks' forward products. This norm hides a bias in the rows of rare tokens, and GPT-2 fared worse: see below.

The 32% of sequence 1 in `mixed` is no bug. A later analysis found that this sequence's first two positions are
ill-conditioned in the first blocks, and that PyTorch's autocast is off by 6 to 19% there too. Over 64 sequences the
median error is 2.4% for `mixed` and 3.0% for autocast.

On Zen 3, with two processes each on a full machine, the SmolLM2 fine-tune completed these steps in 690 s:

| `mixed` | Blocks in int8 | Blocks and head in int8 |
|---|---|---|
| 30 | 45 | 51 |

The last recipe is kept: it is the fastest, and the only one whose learning runs finished. If it proves too
inaccurate, the backward-only recipe is the next to try. Its forward pass is that of `mixed`.

## The head's bias

The logits' gradient is the softmax, minus 1 at the target. Both backward products of the head give 512 of its
entries one scale. If one is a target, the quantum is 1/127 of it, and the rotated softmax terms beside it round to
zero. So a row loses the terms that push its token down whenever the token occurs, and never the term that pulls it
up. No number of sequences averages that out.

I first emulated only this rounding, in PyTorch, on pretrained GPT-2's hidden states and probabilities: 24 sequences
of the documentation, and up to 200 rows for each range of token frequency. A cell has the bias along the row's
softmax term / the error relative to the row, as means in percent.

| Rounding of the logits' gradient | Rows: 1e-6 to 1e-5 | to 1e-4 | to 1e-3 | The input gradient |
|---|---|---|---|---|
| Nearest | -0.13 / 0.09 | -0.91 / 1.15 | -2.63 / 2.13 | -0.73 / 0.90 |
| Stochastic | -0.02 / 0.06 | +0.07 / 0.37 | +0.05 / 0.60 | 0.00 / 0.92 |
| **Nearest, with the targets' entries in float32** | -0.02 / 0.03 | -0.04 / 0.05 | -0.07 / 0.11 | -0.04 / 0.17 |
| Both | 0.00 / 0.04 | -0.01 / 0.04 | -0.01 / 0.10 | 0.00 / 0.21 |

The bias is not in the rarest rows, as we had guessed: those seldom hold a target, and have their own scales. With
the unigram distribution as the model, which resembles early training, the third column was -2.37 / 8.17 for nearest
rounding and +0.13 / 0.39 with the targets apart. The most frequent tokens are left out, because their mean is dominated by
outliers.

Stochastic rounding removes the bias but keeps the coarse quantum, and needs a generator in the packing loop. Taking the
targets out removes most of both, for one row addition for each token and product. It also keeps the other operand's
rounding away from the largest term. It is kept, and stochastic rounding was not built: it would gain under 0.15% more.

`python -m benchmarks.numerics.head_bias` measures the real engine against `full`, with GPT-2 124M and 16 sequences.
A cell has the error / the bias along the expected row, in percent.

| Weights | | Head rows, by uses in the batch: 0 | 1-2 | 3-29 | 30-299 | Embedding rows: 1-2 | All blocks |
|---|---|---|---|---|---|---|---|
| Fresh | `mixed` | 0.42 / -0.01 | 0.65 / 0.00 | 0.49 / 0.00 | 0.40 / -0.01 | 0.73 / +0.01 | 0.49 / +0.01 |
| | int8 before | 1.93 / -0.06 | 3.07 / +0.54 | 2.35 / +0.22 | 1.93 / -0.35 | 3.30 / +0.02 | 2.32 / -0.05 |
| | int8 | 1.93 / -0.06 | 2.81 / -0.02 | 2.19 / -0.05 | 1.86 / -0.06 | 3.21 / +0.02 | 2.17 / -0.02 |
| Pretrained | `mixed` | 10.6 / +7.0 | 14.3 / -1.5 | 26.4 / -2.5 | 70 / -20 | 7.0 / -0.8 | 4.2 / -1.4 |
| | int8 before | 22.8 / +8.5 | 27.7 / -0.7 | 45.6 / -2.7 | 96 / -17 | 22.0 / -0.9 | 19.3 / +0.9 |
| | int8 | 22.8 / +8.5 | 27.6 / -1.2 | 45.3 / -3.1 | 96 / -17 | 16.7 / -2.0 | 7.8 / -1.9 |

With fresh weights the bias falls from 0.5% to under 0.1%. With pretrained ones the blocks' error falls from 19 to 8%.
The pretrained head rows are far off in both precisions, and the change does not move them. The likely cause is the
forward product: GPT-2's logits are near -100, so a small relative error of a weight row shifts a probability by
many percent. I did not isolate that.

## Changing the precision of a run

`mixed` and int8 have the same weight buffers, quanta and memory plan, so a change needs no conversion and no new
worker. `full` differs in all three, and is refused. Workers know no amendments: each attempt carries the
`ShardSettings` of its step, under the digest of its input. The alternative, a new `Setup` for each worker, would have
dropped the weights that it holds. Listing those settings showed that `evaluation.sequences` was missing from them: after an
amendment of it from 2 to 4, a mesh logged a held-out loss of 2.21 where the reference had 4.45.

## Learning

The present code, without the head's bias, trained [one pair at 124M parameters](../docs/internals/accuracy.md#int8-against-mixed).
int8 got 3% more steps, to test whether that suffices. It was 0.055 below `mixed` already at equal tokens, although its
rate had decayed less. The curves cross near step 140, so the sign is probably chance. Both runs resumed at step 123,
after their disks had filled up.

The runs at 30M parameters decided to restore int8. They were measured on this project's code at b4e17e2 with 2ce86e0 reverted, so with the
head's bias. The model is a Llama of 8 layers, width 512 and 30M parameters, with a vocabulary of 8,192. A step has 64
sequences of 512 tokens of real text. The rate is 1.5e-3, with 100 warm-up steps and a decay over the last 30%.

| Loss on 256 held-out sequences | Steps | Tokens | `mixed` | int8 |
|---|---|---|---|---|
| Seed 1 | 1,000 | 33M | 2.9637 | 2.9703 |
| Seed 2 | 1,000 | 33M | 2.9762 | 2.9796 |
| Seed 1 | 900 | 29M | 3.0233 | |

A tenth of the tokens is worth 0.060. int8's 0.007 and 0.003 thus equal 1.1% and 0.6% of them, and the gap between the
seeds 2.1%. In `hosts`, the same code cut an attempt from 11.3 to 7.9 CPU-seconds. Goodput rose only from 5,950 to
7,000 tokens/s, because the cores' idle time stayed.

The earlier and shorter runs follow, from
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

[earlier-figures.md](earlier-figures.md#engine) has the medians. These are all the runs, in CPU seconds a sequence, alternated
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

[packed-operands.md](packed-operands.md) has the later tuning. At this point none was kept. The rotation costs half as much as the plain packing before it. A likely cause is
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
