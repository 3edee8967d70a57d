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
- **7 bits** allow [faster tiles](#time), and their error is far below that of the rounding. This table has the 8-bit tile.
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

## Time

The recipe's 168 directions on one thread, with the rounding and two reads. The rules alternated for each matrix, and a ratio is of one round of 5 to 15.

| CPU-seconds; ratio to bf16 in the median (range) | AVX-512 BF16 | AVX2 |
|---|---|---|
| bf16 | 26 to 29 | 59 |
| Four fitted iterations with the 8-bit tile | 12.4; 0.47 (0.43 to 0.50) | 0.62 in a prototype without the rounding |
| **With a 7-bit tile** | 10.5; 0.41 (0.38 to 0.45). At a higher load, 0.43 (0.34 to 0.50) | 24; 0.40 (0.38 to 0.46) |
| Roofline of that tile, for 3.96 TOP | 6.6 | 13.3 |

- **AVX2** has `VPMADDUBSW`, with one widening for two words. Its roofline counts three multiplications for 64 products.
- **AMD's VNNI** has Winograd's inner product, which moves half of the multiplications to the adders: three instructions on four ports, instead of two on two.
  Intel has only two ports for all three, so it keeps the 8-bit tile. That choice is from the port counts, and was not measured.
  Five rows in eight [now have that form](seven-bit-products.md#amds-tile), which is a tenth faster than the figures here.
- Before that tile, the tile had 77% of the time, packing 14%, `symmetrize` 5% and the epilogue 2.5%. Packing X once for both sides of X X^T would save an estimated 3%, and was not built.

A whole step of a peer on three cores: `python -m benchmarks.numerics.muon --model llama-350m --clipped --threads 3 --gather-s 0 0 10 --precision P`, three times alternately.
AVX-512 still had the 8-bit tile.

| | AVX-512: bf16 | int8 | AVX2: bf16 | int8 |
|---|---|---|---|---|
| CPU-seconds | 39.1, 34.9, 31.2 | 18.6, 16.5, 15.7 | 66.5, 60.1, 63.5 | 33.1, 30.5, 30.6 |
| From the last chunk to the record, s, without a gather | 13.1, 11.6, 10.4 | 6.1, 5.4, 5.1 | 26.4, 20.1, 21.2 | 10.9, 10.0, 12.0 |
| The same after a gather of 10 s | 10.9, 10.1, 10.0 | 1.3, 1.6, 1.2 | 22.1, 20.2, 21.3 | 2.1, 1.7, 4.9 |

The second row is the gain of the arithmetic, and the third adds that of the estimated clipping factor. The peak memory fell by 0.4 GB.
