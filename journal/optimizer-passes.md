# The peer's passes over its state

**Superseded in part:** [step-start.md](step-start.md) has three queues, and hashes the inputs in a second pass.

## Problem

The preview paces the next step's weights, and ran on one thread. Checking its inputs
([faulty-peers.md](faulty-peers.md)) adds a second BLAKE3 pass over 4.3 GB, and one over the gradient.

## Design

Chunk i always runs on one queue, i modulo their count. Jobs on one chunk are therefore ordered, and measure, preview and
apply need no barrier between them. The scalars change on the event thread. Results are reordered there,
so the pool still gets weights in chunk order. The kernels and BLAKE3 release the GIL.

## Measurements

`python -m benchmarks.numerics.peer_passes`: 355M values, four cores of a shared AMD EPYC with other load,
three alternating runs, wall seconds. All variants gave the same checksum. In the threaded variants,
"measure" ends with the first chunk of weights.

| Variant | Measure | Preview | Apply |
|---|---|---|---|
| One thread, no checks (before) | 0.08, 0.13, 0.15 | 0.92, 1.08, 1.48 | 0.23, 0.27, 0.37 |
| Checks, 1 queue | 0.21, 0.15, 0.18 | 2.84, 2.07, 2.02 | 0.42, 0.31, 0.45 |
| Checks, 2 queues (chosen) | 0.10, 0.09, 0.11 | 1.50, 1.29, 1.48 | 0.23, 0.18, 0.22 |
| Checks, 4 queues | 0.08, 0.06, 0.08 | 0.71, 0.69, 0.80 | 0.12, 0.13, 0.18 |

The checks alone double the preview, which is about one CPU-second a step. The threads alone divide it by
2.9. A peer with fewer than three free cores is thus slower than before. Four is the smallest peer's core
count; more queues were not measured.

Not tried: a wrapping 64-bit sum instead of BLAKE3 for the inputs. It needs a second digest of every
preview's output, and two flips can cancel in it.

## The cost where the optimizer is a large part of a step

Real peers and three workers on the same four cores, with 3.7M parameters and only 512 tokens a step.
Steps a second in three alternating runs of 5 s. "After" includes a lone member's second evaluation.

| Members | Before | After |
|---|---|---|
| 1 | 6.8, 6.8, 6.6 | 6.0, 6.2, 5.0 |
| 3 | 5.4, 5.4, 5.4 | 5.2, 5.0, 5.4 |

The added CPU time does not depend on the batch, so its share falls as the batch grows.

Four queues were the first choice, but [starved the event thread](weight-deltas.md#the-threads) on 8 cores.
