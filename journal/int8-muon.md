# Muon in int8

## Problem

Every peer repeats all of Muon. For the recipe's 341M Llama that is 4.95 TFLOP a step: 28 CPU-seconds on Zen 4, or 61 with AVX2 only.
In a run of 16 labs every step was clipped, so all of it followed the gradient's last chunk ([clipped-muon-steps.md](clipped-muon-steps.md)).
Directions should also become small enough to send to a weak peer, and a stored run's arithmetic cannot change later.

All times are CPU-seconds on a shared Zen 4 machine. Errors are against the same polynomials in float32, over 35 gradients of SmolLM2-135M.

## The iterations

Four fitted iterations replace five equal ones. They compute X + (b R + c R R) X / a, so the identity is never quantized, and they normalize by the trace of R R, which is free.
Their result has a cosine of 0.945 to PyTorch's, and 0.93 of its norm (0.78 to 1.07), so the learning rate keeps its meaning.

| Products | Median error; largest | Largest singular value: gradients; 300 small matrices of rank 1 to 4 | 3072 x 1024, ms |
|---|---|---|---|
| 8 bits | 1.7%; 3.2% | 1.09; 1.09 | 151 |
| **7 bits** | 3.1%; 6.3% | 1.10; 1.10 | 156 |
| 7 bits, and the last two iterations share their products with X | 8.7%; 19% | 1.44; 1.26 | 133 |
| 7 bits, and two such pairs | 8.9%; 24% | 3.9; 688 | 109 |

- **Pairs** would save 10 or 20% of a step's directions, but they lose the bound, as they [did in bf16](bugs/muon-paired-iterations-diverge.md). I had expected the last pair to be safe.
- **7 bits** gain nothing on AVX-512. On AVX2 they allow `VPMADDUBSW`, with one widening for two depths. Their error is far below that of the rounding.
- A flat spectrum has a larger error, 9 to 15% for Gaussian matrices. The composed polynomial oscillates between 0.9 and 1.1, so a small error moves a singular value within that range.

## The rounding

| 64 values with one step size | Error's variance, for Gaussian values | Objection |
|---|---|---|
| Nearest of 8 levels, from the root mean square | 3.7%, by theory | It has no zero, so a column without a gradient drifts. It clips outliers |
| Nearest of 7 levels, from the maximum | About 5%, by theory | Small columns are biased to zero |
| Stochastic, 7 levels | About 14%, by theory | The weights' deltas would grow with that noise |
| **8 levels, with a dither that the reader subtracts** | 5.1%, measured | The reader generates the dither again |

Only the last was built. Rounding and reading twice take 0.4 s a step. A step's directions have 113 MB instead of 579.

## The clipping factor

The exact factor needs every chunk. This rule need not equal PyTorch's, so it has [version 5's estimate](clipped-muon-steps.md#the-direction), and the momentum has the exact factor.
