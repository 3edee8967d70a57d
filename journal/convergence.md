# What int8 Muon and other settings cost in tokens

## Problem

A change of arithmetic must save at least twice the share of time that it costs in tokens. All earlier evidence came from at most 4M parameters ([learning.md](learning.md)).
The aim was two seeds at 21M parameters. **Only one seed ran there, and only for some of the changes,** because the GPU was rarely free and was twice withdrawn during a run.

Every trial has the recipe's arithmetic: int8 products, resolution 16, and the delay after a warm-up of 5%. The rate decays over the last 40%, and a run has 10 tokens a parameter.
A run of 0.7 times the steps, with its own decay, converts losses to tokens. A seed's trials have the same initial weights and order of data.

| | 21M | 1.1M |
|---|---|---|
| Trainer | `benchmarks/learning/pytorch.py`, 107 s a trial on an H200 | The reference trainer, 13 to 17 minutes on a core |
| Text | 36M tokens of [English](../benchmarks/learning/corpus.py), and 142M of Python packages' sources and headers. A fifth is repeated once | That English, without repetition |
| Trial | `model=21m,sequences=208,rate=0.004` | `model=1m,steps=1400,sequences=32,rate=0.006` |
| 1% of the tokens, as a loss | 0.0019 | 0.0034 |

Each trial also has `precision=int8,delay=pipelined`. Neither rate was tuned. `python -m benchmarks.learning.compare journal/convergence/21m.jsonl PLOT.png` prints a table and plots it.

The emulation rounds the weights as the int8 engine does, but not the activations, whose errors average out over a batch. Gaussian noise stands for the gradient's rounding.
On seven gradients of SmolLM2, its int8 Muon had the kernels' error to within 2% of that error, and its rounding to within 1%. The two do not have the same bits. A test repeats that comparison.

## Results

Held-out losses, and tokens against the first row.

| | 21M | 1.1M, seeds 1 and 2 |
|---|---|---|
| bf16 Muon | 1.5712 | 2.7330, 2.7154 |
| **int8 Muon, with 3-bit directions** | 1.5778; **+3.5%** | 2.7124, 2.7049; **-5.8%, -3.0%** |
| int8, momentum 0.9 | 1.5787; +4.0% | 2.7171, 2.7176; -4.5%, +0.7% |
| int8, three times the rate for AdamW's parameters | | 2.7155, 2.7072; -5.0%, -2.4% |
| int8, and both | 1.5686; -1.4% | 2.7065, 2.7101; -7.4%, -1.5% |
| int8, resolution 4: 6.1 bits a value instead of 8.3 | | 2.7244, 2.7220; -2.5%, +2.0% |
| Every step clipped, with `clip_norm=0.03`: bf16 | | 2.7254; -2.2% |
| The same in int8, which estimates the clipping factor | | 2.7160; -4.8% |

![Loss curves at 21M parameters](convergence/21m.png)
![Loss curves at 1.1M parameters](convergence/1m.png)

## 7-bit products

A cost of 1% is below the noise of these runs. So other runs had 6 and 5 bits, from a build that passed that limit to the same kernels. Their rounding has 17 and 72 times the variance of 8 bits, and that of 7 bits 4 times.
All are the reference trainer at 1.1M with int8 Muon. The corpus was prepared again, so their losses are not comparable with those above, and 1% of the tokens is 0.0032.

| Bits, forward and backward | Loss, seeds 1 and 2 | Tokens | Scaled to 7 bits by the added variance |
|---|---|---|---|
| 8, 8 | 2.7163, 2.7185 | | |
| **7, 7** | 2.7230, 2.7221 | +2.1%, +1.1% | |
| 6, 6 | 2.7417, 2.7267 | +8.2%, +2.6% | +1.0% |
| 5, 5 | 2.7779, 2.7788 | +21%, +21% | +0.8% |
| 8, 5 | 2.7427, 2.7347 | +8.5%, +5.1% | +0.3% |

## Muon's iterations

A wider matrix has more singular values below the fitted range. To imitate that at 1.1M, a build omitted the second iteration, so the range began at 0.024 instead of 0.006. Another had five iterations, from 0.0015.

| Iterations | Loss, seeds 1 and 2 | Tokens |
|---|---|---|
| 3 | 2.7302, 2.7224 | +4.4%, +1.2% |
| **4** | 2.7163, 2.7185 | |
| 5 | 2.7354, 2.7168 | +6.1%, -0.5% |

I expected the loss to fall with each iteration, but three and five have the same mean. Seed 1 of the baseline is better than every variant by more than seed 2, so it was probably lucky.
These runs thus show no cost of the range, and cannot exclude 3%.

![Loss curves of the bits and iterations, from convergence/1m-bits.jsonl](convergence/1m-bits.png)

## Decisions

- **Products have 7 bits** in numerics version 7. They cost 0.8 to 1.6% of the tokens, and [save 11 to 15% of a shard's time](seven-bit-products.md), or 26% on AVX2.
- **int8 Muon is in the recipe.** It halves a peer's CPU time, and takes the time from a clipped gradient to its record from 10 s to under 2 ([int8-muon.md](int8-muon.md)).
  That is over twice 3.5% of any step below 100 s whose pace the peers set.
- **I had expected no cost at all.** At 21M the gap is steady from step 700 on. One seed cannot tell it from noise, nor the iterations from the rounding.
  I suspect the iterations, which raise the smallest singular values 186 times, against PyTorch's 484. On SmolLM2's gradients, the cosine to the exact polar factor is 0.947, against 0.969.
  Four iterations fitted from 0.003 have 0.957, with singular values from 0.76 to 1.24, and five from 0.0015 have 0.997. Five [gained nothing at 1.1M](#muons-iterations), and take a quarter longer, so the arithmetic is unchanged.
- **Momentum 0.9 is dropped.** It leads by 0.2 at step 300, and by nothing from step 1,300 on. That explains the 8% which it seemed to save in a shorter run.
- **AdamW's rate has no key.** With momentum 0.9, three times the rate saved 5% at 21M, and 2 to 3% at 1.1M. With the recipe's 0.95, it cost 1% at 1.1M. Commit 538bb206 has the key, with which the small trials ran.
  A second seed at 21M should decide it.
- **Resolution 4** cost 3.6% and 5.1% at 1.1M, so it stays a choice for slow links. `plan` assumes 5%.

## Not measured

Eight further requests for a GPU, over 90 minutes, found none free. A run of 8M parameters would take about five hours on a core.

- At 21M: a second seed, 7-bit products, other iterations, resolution 4, and the estimated clipping factor beyond the 139 clipped steps of 2,000.
- A delay of 2, int8 attention scores, and a sampled backward pass of the head. So none of them is built.

The emulation has all of these, but they have run only for a few steps on a CPU. With `branch_step`, the trials of a seed share their first steps, in which most of the noise arises.
With `backward_bits=7`, activations have rounding errors too. This should take about 15 minutes on an H200:

```sh
base=model=21m,sequences=208,rate=0.004,precision=int8,delay=pipelined,muon_precision=int8,branch_step=500
base=$base,seed=2 bits=backward_bits=7,forward_bits=7
python -m benchmarks.learning.pytorch CORPUS_DIRECTORY $base $base,{muon_precision=bf16,muon_fit=5} \
    $base,{$bits,$bits\,score_bits=8\,head_threshold=0.001,adamw_rate_factor=3,resolution=4,delay_steps=2}
```
