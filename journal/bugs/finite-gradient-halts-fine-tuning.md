# A finite gradient halted fine-tuning at step 1

- **Found by** an independent tester (a model), from public bug reports of other trainers.
- **Symptom:** a sequence began with a token whose embedding row was near 0, and the run halted as diverged. PyTorch clipped a
  norm of 4e9, and its loss fell from 6.27 to 5.58 in six steps.
- **Cause:** each RMSNorm multiplies that row's gradient by 1 / sqrt(eps). A finite value of 2^60 / N quanta or more was treated like NaN.
- **Fix:** that shard's chunk is divided by the smallest sufficient power of two. The rule reads one shard's chunk only, so no plan
  affects it, and it applies only where a run halted before. The loss now falls to 5.60.
- **Options not built:** clamping each value loses the direction within the chunk. One factor for the whole shard is unknown
  when its first chunks leave the worker. Repeating the step with coarser quanta would equal PyTorch, but needs an agreement of all labs.
- **Cost:** the step's norm is too low, so other parameters are clipped less. With a gradient element above 1e11, six losses were within
  0.001 of PyTorch's in mixed precision (step 1) and in full precision (step 3). In full precision at step 1, whose range is smallest, PyTorch's
  step changes almost no other weight and ours does: the next loss was 4.48 against 4.71. I had expected agreement there too.
  A faulty host's huge finite value now arrives as an outlier instead of an error.
- **Tests:** `tests/training/test_large_gradients.py`, `test_finite_gradient_out_of_range_keeps_its_direction`.
