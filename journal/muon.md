# Muon's arithmetic and cost

## Problem

Every peer must compute the same bits, and five plain Newton-Schulz iterations cost 7.7 TFLOP a step at 355M parameters.

## Grouping iterations

For a wide matrix, several iterations can run on the small Gram matrix, with one product with X at each end. I simulated each
grouping with bf16 operands on a 256 x 1,024 matrix. A cell has the error against float64 in percent, and the largest singular value.

| Singular value i | `torch.optim.Muon` | 1+1+1+1+1 | **2+2+1** | 2+3 | 3+2 | 5 |
|---|---|---|---|---|---|---|
| 1 | 1.4, 1.09 | 0.4, 1.08 | 0.7, 1.07 | 0.7, 1.07 | 1.2, 1.06 | 0.2, 1.07 |
| i^-0.5 | 1.1, 1.14 | 0.9, 1.14 | 1.0, 1.14 | 1.0, 1.14 | 2.0, 1.14 | 1.9, 1.15 |
| 1 / i | 3.2, 1.20 | 2.5, 1.20 | 2.5, 1.20 | 7.1, 1.34 | 3.3, 1.22 | 1,985, 224 |
| i^-1.5 | 11.7, 1.20 | 8.7, 1.20 | 8.1, 1.20 | 12.1, 1.23 | 8.7, 1.20 | 34,855, 2,991 |
| i^-1.5, at 8 x 32 | 1.4, 1.13 | 1.2, 1.13 | 2.1, 1.13 | 2.2, 1.13 | 14.3, 1.13 | 8.1, 1.14 |

The plan was one group of five. It looks best on a random matrix, and **diverges on any realistic spectrum**: rounding gives the Gram
matrix negative eigenvalues, which grow 12 times an iteration. Groups of three have outliers. Pairs are as accurate as PyTorch.
