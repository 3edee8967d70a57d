# The size of the quantum, and rounding by the owner

## Problem

Links limit a step at the target size, and each halving of the quantum costs one bit a value on all
of them. The first version used a resolution of 64 (docs/internals/numerics.md defines it), which was a guess.
The docs also give the model, the corpus and the commands of the experiments below.

## Learning

Held-out loss after 500 steps of 16 sequences, with the native engine. Our rows share initial weights
and batches within a seed; PyTorch has its own.

| | Seed 1 | Seed 2 | Seed 3 | Mean |
|---|---|---|---|---|
| Plain PyTorch, fp32 | 5.1586 | 5.1723 | 5.1570 | 5.163 |
| Full precision | 5.1864 | 5.1689 | 5.1669 | 5.174 |
| Mixed, resolution 64 | 5.1884 | 5.1568 | 5.1659 | 5.170 |
| **Mixed, 16** | 5.1848 | 5.1632 | 5.1645 | 5.171 |
| Mixed, 4 | 5.2028 | 5.1456 | 5.1798 | 5.176 |
| Mixed, 1 | 5.1936 | 5.1639 | 5.1968 | 5.185 |

At 16, the mean and two seeds lie within PyTorch's range. Seed 1 is 0.013 above it, and as far above in
full precision, so the quantum is not the cause. I included resolution 1 expecting it to fail clearly.
It lost only 0.011: at this batch size sampling noise dominates, so the experiment is a weak detector.

## Error at 2,048 shards

Tied embeddings, after 200 small steps and 8 of 2,048 shards. Each cell is, in percent: relative error /
rms error over Adam's denominator / bias (the error along the exact gradient). Token rows are grouped
by how often the step uses the token.

| | other | token_embedding, 0 uses | token_embedding, 1-2 uses | token_embedding, 3+ uses |
|---|---|---|---|---|
| 64, exact sum | 0.34 / 0.74 / -0.0020 | 1.08 / 1.25 / -0.0008 | 0.55 / 0.93 / -0.0002 | 0.49 / 0.78 / -0.0523 |
| 64, finished | 0.41 / 0.91 / +0.0051 | 1.37 / 1.55 / -0.0009 | 0.80 / 1.39 / -0.0002 | 0.62 / 1.11 / -0.0738 |
| 32, exact sum | 0.69 / 1.49 / +0.0104 | 1.98 / 2.41 / +0.0056 | 1.05 / 1.69 / -0.0009 | 0.95 / 1.52 / -0.0383 |
| 32, finished | 0.84 / 1.82 / +0.0085 | 2.59 / 3.04 / +0.0020 | 1.55 / 2.68 / +0.0007 | 1.24 / 2.20 / -0.0574 |
| 16, exact sum | 1.38 / 2.98 / -0.0392 | 3.44 / 4.53 / -0.0106 | 1.89 / 2.93 / +0.0015 | 1.93 / 2.79 / -0.0486 |
| 16, finished | 1.71 / 3.64 / -0.0452 | 4.80 / 5.83 / -0.0123 | 2.97 / 5.05 / +0.0062 | 2.51 / 4.23 / -0.1130 |
| 8, exact sum | 2.82 / 5.94 / +0.0088 | 5.51 / 7.77 / +0.0000 | 3.10 / 4.71 / +0.0063 | 3.77 / 4.78 / -0.1757 |
| 8, finished | 3.44 / 7.28 / -0.0243 | 8.65 / 10.68 / -0.0139 | 5.55 / 9.54 / +0.0045 | 4.97 / 7.95 / -0.3147 |
| 4, exact sum | 5.48 / 11.83 / -0.0416 | 8.34 / 12.14 / -0.0089 | 4.74 / 7.16 / -0.0024 | 7.35 / 7.71 / -0.3502 |
| 4, finished | 6.83 / 14.50 / -0.0999 | 15.63 / 18.92 / -0.0594 | 10.35 / 17.86 / -0.0119 | 9.73 / 14.88 / -0.3933 |
| 64, nearest rounding | 0.25 / 0.53 / +0.0064 | 9.26 / 6.58 / -1.2054 | 3.91 / 7.91 / +0.2782 | 0.87 / 4.43 / +0.0228 |
| bf16 against fp32, no fixed point | 1.09 / 2.36 / -0.0543 | 0.11 / 0.38 / +0.0294 | 0.23 / 6.46 / -0.0045 | 1.32 / 1.56 / +0.2787 |

- Nearest rounding is better on dense matrices and much worse on rare tokens. At resolution 64 it
  shrinks the gradient of absent tokens by 1.2% and has 9% error, more than stochastic rounding at 8.
- The bias of the frequent rows was negative at every resolution, which looked like a bug. A few rows
  carry most of that group's norm, and all resolutions share one dither. With standard errors added,
  a 32-shard run showed the same pattern within 1.6 of them.
- The error at 16 is of the order of bf16's own (last row): 1.7% against 1.1% outside the embedding.

## Bits a value

| resolution | stage | bits a value: shard | pool | complete | finished |
|---|---|---|---|---|---|
| 64 | head | 3.55 | 10.11 | 14.24 | 9.24 |
| 64 | blocks | 7.60 | 11.74 | 15.12 | 10.12 |
| 64 | embedding | 0.12 | 0.93 | 3.84 | 2.55 |
| 32 | head | 2.89 | 9.12 | 13.24 | 8.25 |
| 32 | blocks | 6.60 | 10.74 | 14.12 | 9.12 |
| 32 | embedding | 0.12 | 0.86 | 3.58 | 2.29 |
| 16 | head | 2.35 | 8.16 | 12.25 | 7.25 |
| 16 | blocks | 5.62 | 9.74 | 13.12 | 8.13 |
| 16 | embedding | 0.12 | 0.80 | 3.32 | 2.03 |
| 8 | head | 2.02 | 7.21 | 11.25 | 6.28 |
| 8 | blocks | 4.66 | 8.75 | 12.13 | 7.13 |
| 8 | embedding | 0.11 | 0.73 | 3.06 | 1.78 |
| 4 | head | 1.83 | 6.32 | 10.26 | 5.32 |
| 4 | blocks | 3.76 | 7.77 | 11.13 | 6.14 |
| 4 | embedding | 0.11 | 0.67 | 2.81 | 1.52 |

## Untied embeddings

The same measurement with `--untied`, stopped after its error table. Absent tokens' input rows stay
exactly zero. The frequent rows' bias has the other sign here, and nearest rounding loses 15% of the
gradient of absent tokens.

| | other | head, 0 uses | head, 1-2 uses | head, 3+ uses | token_embedding, 1-2 uses | token_embedding, 3+ uses |
|---|---|---|---|---|---|---|
| 16, exact sum | 1.75 / 2.90 / -0.0255 | 2.77 / 4.34 / +0.0050 | 2.02 / 2.96 / +0.0016 | 1.42 / 2.84 / -0.0043 | 0.05 / 0.16 / +0.0000 | 1.16 / 0.29 / +0.0747 |
| 16, finished | 2.23 / 3.57 / +0.0122 | 3.77 / 5.53 / +0.0097 | 2.62 / 4.03 / +0.0049 | 1.75 / 3.61 / -0.0424 | 1.45 / 4.95 / +0.0001 | 1.65 / 2.41 / +0.0561 |
| 16, nearest rounding | 1.48 / 2.05 / -0.0329 | 32.70 / 23.76 / -14.7898 | 22.20 / 27.53 / -0.5869 | 5.88 / 25.10 / +0.2129 | 0.04 / 0.12 / +0.0001 | 0.78 / 0.20 / -0.0252 |

## Choice: resolution 16

It saves 2 bits a value in every sum. Its error is 3.6-5.8% of Adam's denominator, which adds 0.1-0.3% to
the second moment. Resolution 4 would save 2 more, but adds 2-4% and moved single seeds by about 0.02.
A large batch has less sampling noise to hide behind, and convergence there is untested, so I kept the
margin. Full precision keeps its resolution of 2^18.

## Choice: the owner rounds before the all-gather

The complete sum carries noise of about sqrt(N / 6) quanta, so an exact all-gather spends
log2(sqrt(N)) bits a value on it. Rounding them off saves 5.0 of 13.1 bits at 2,048 shards, and raises
the error from 2.98% to 3.64% of the denominator. In comparison, one doubling of the quantum saves one bit
and doubles the error. The stored gradients shrink equally, and the pass costs the owner 0.6 ns a value.
It is stochastic, because the sum of an absent token's row can be far below the coarser quantum. The exact
all-gather is `get_finish_shift` returning 0; the "exact sum" rows measure it.

Computed from the blocks' figures, a peer of 16 moves these bits a parameter:

| | In (pool + scatter + gather) | Out (weights + scatter + gather) |
|---|---|---|
| Resolution 64, exact all-gather | 36.9 | 41.2 |
| Only the owner's rounding | 32.2 | 36.5 |
| Only resolution 16 | 31.2 | 37.4 |
| Both | 26.5 | 32.8 |

## Guards found by analysis

**Superseded in part:** the clip factor's limit is that of [numerics-version-3.md](numerics-version-3.md#the-quantum-after-a-gradient-spike).

- Dividing the quantum by the last clip factor is wrong after a loss spike: a factor of 0.001 would make
  the next, ordinary step's quantum 1,000 times too coarse. The factor may now only halve each step.
- With a zero second moment the quantum follows `eps`, so full precision with a small `eps` could overflow
  on an ordinary gradient. The floor of 2^-46 leaves room for a sequence's gradient of 16,384.
- An unused row's first moment decays to denormals within about 800 steps. Results below 2^-100 become
  zero, and a test compares runs with and without flush-to-zero.
