# A finite gradient halted fine-tuning at step 1

- **Found by** an independent tester (a model), from public bug reports of other trainers.
- **Symptom:** a sequence began with a token whose embedding row was near 0, and the run halted as diverged. PyTorch clipped a
  norm of 4e9, and its loss fell from 6.27 to 5.58 in six steps.
- **Cause:** each RMSNorm multiplies that row's gradient by 1 / sqrt(eps). A finite value of 2^60 / N quanta or more was treated like NaN.
- **First fix, which gave a wrong answer:** that shard's chunk was divided by a power of two. The step's norm was then too low, so
  other parameters were clipped less. In full precision at step 1, the next loss was 4.48 against PyTorch's 4.71.
- **Fix:** wide sums (docs/internals/numerics.md): binned summation, which keeps the top two digits of each block. The norm now equals
  PyTorch's within 0.1% in that case, and all losses within the test's 0.03. Every run that 123f9b9 could compute keeps its checksums.

| Option | Why not |
|---|---|
| Clamp each value | Loses the direction and the norm |
| One factor for the whole shard | It is unknown when the first chunks leave the worker |
| Repeat the step with coarser quanta | Needs an agreement of all labs |
| 128-bit integers | Simplest, but doubles every reservation for the widest sum: 43 MiB more in the smallest cap, and up to 128 MiB in an aggregator |
| Let a term above the range replace those within it | Fits 64 bits, but drops a term just below the limit beside one just above |
| Send a sketch of the lost part | Gives the norm, but not the ratio of large and small values within the chunk |

- **Wrong guess:** I first concluded that an order-independent sum must keep all 61 bits of the terms within the range, and so needs
  128 bits. Only the finished chunk must stay equal. Terms that are merely near the limit can already be split, which costs one set of carries.
- **Cost:** the widest sum has log2(N) more bits a value. The smallest cap of the 355M model rose from 430 to 435 MiB at 128 sequences.
  At 2 GB, the budget for waiting sums gave up 9 MiB, so that nothing is recomputed. A faulty host's huge finite value arrives as an outlier.
- **Tests:** `tests/training/test_large_gradients.py`, `tests/training/test_wide_sums.py`.
