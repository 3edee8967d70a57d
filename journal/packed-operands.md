# Packing each operand once

## Problem

The tile was 48% of an int8 shard, and packing 19%. A product packed a block of `a` and all of `b` for each block,
and a weight gradient packed the layer's inputs again for each chunk. Threads would have multiplied that.

The figures are CPU milliseconds in kernels for 355m with 3 blocks and an eighth of the vocabulary, with eight
processes on eight vCPUs of a loaded Zen 5. Variants alternated from stage to stage within each process, for two to
four rounds. Differences under 2% are noise. No change here alters a bit.

## Design

One operand is shared: it is packed once, by all threads, and a stage can keep it for the next product. That is the
activations in a projection, and the layer's inputs in a weight gradient. Each thread packs blocks of the other.

| Change | Before | After |
|---|---|---|
| Shared and kept operand: products, int8 | 786 | 736 |
| The same in `mixed` | 1,046 | 1,012 |
| Blocks of 210 KiB instead of 400: products, int8 | 751 | 728 |
| Packing prefetches 32 rows ahead | 596 | 585 |
| int8 stages 96 columns instead of 32 | 596 | 588 |
| Both of those | 596 | 565 |
| Transposing within 128-bit groups: `avx2`, int8 | 954 | 929 |
| The same on `avx512bf16` | 633 | 630 |
| One chain a pass for float32 panels: `avx2`, `mixed` | 1,857 | 1,814 |
| Prefetching in the biases' column sums | 7.0 | 4.2 |
| The same in the norm's backward pass | 13.1 | 11.1 |
| The checksum in AVX-512 | 8.5 | 7.2 |

| All kernels, without the last transposition and the single chain | Before | After |
|---|---|---|
| 355m, int8 | 942 | 866 |
| 355m, `mixed` | 1,332 | 1,274 |
| 355m with one block, `avx2`, int8 | 1,242 | 1,182 |
| Llama with four blocks, int8 | 427 | 418 |

With the other vCPUs busy, a loop of `VDPBF16PS` ran at 261 GFLOP/s, and the `mixed` products at 268 a minute earlier.
So `mixed` has little left to gain in its products.

## Not kept

| Idea | Result |
|---|---|
| Packing the weights once for a host | Skipping that packing altogether, with wrong results, saved 2.9% of an int8 attempt. Two packed orientations are another 710 MB, which a 2 GB cap lacks, and making them would delay a step's start. Not built |
| Backward attention in blocks of 64 queries, to keep scores in L1 | 102 against 99 |
| Backward attention packs while it differentiates, and reads one operand untransposed | 89 against 94, which is 0.6% of an attempt, for a second form of the tile |
| Skipping the upper byte's planes in narrow blocks of a sum | 20.5 against 21.3 |
| Strips of 48 columns; blocks of 420 KiB; staging 192 columns | No difference |
| No prefetching in the tile; none of the shared operand | Products take 11% and 5% longer |

Llama's int8 still gains little over `mixed`: 1.04 and 1.65 times in two parts of one benchmark run. Attention, in bf16, is 23% of its kernels' time,
and at width 576 each packed value serves about half as many products as at 1,024.
