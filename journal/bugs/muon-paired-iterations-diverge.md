# Muon's paired iterations gave NaN weights

- **Found by** an independent tester (a model).
- **Symptom:** with `ns_steps = 10`, a model with two-expert routers committed non-finite weights in step 3. With 7, a router's norm was twice PyTorch's.
- **Cause:** a pair derives its second Gram matrix as Z R Z, which multiplies R's bf16 rounding error by up to 12. A singular value can then exceed
  1.264, beyond which the polynomial diverges. A router's two rows are almost opposite, so its second singular value has just the size for that.
- **Failed attempt:** pairing only from a short side of 64 on. The rank matters, not the shape. The largest singular value among 1,500 matrices with two such rows:

  | Iterations | Paired, 2 x 128 | Paired, 64 x 128 with 62 rows of zeros | Single, either shape |
  |---|---|---|---|
  | 5 | 1.48 | 1.48 | 1.21 |
  | 6 | 3.9 | 3.9 | 1.14 |
  | 10 | Not finite | Not finite | 1.14 |

- **Fix:** numerics version 6 pairs no iterations. Stored runs keep their pairs, and warn at the start if `ns_steps` exceeds 5.
- **Cost:** 5.4 TFLOP a step instead of 4.5 for GPT-2 355M, on each peer. On a busy AVX-512 BF16 machine, a matrix of 4,096 x 1,024 took 1.15 to 1.25 CPU-seconds
  instead of 0.79 to 0.91, in four alternating runs. Square matrices never had pairs. A mesh's step time is not measured.
- **Test:** `test_update_of_two_opposite_rows_is_bounded`.
