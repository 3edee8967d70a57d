# The packed format and the numerics kernels

## Problem

Every gradient value is rounded, packed and added at least once for each shard. The 30m model has 34M
values and a shard of about 0.3 s, so 1 ns a value is a tenth of a worker's time. The NumPy version
(`9f01f76`) took 38-47 ns: four to five times the forward and backward pass. On the peer, its preview
of the next state took 1.9 s a step.

## The format was chosen for C before any C existed

**Superseded in part:** narrow blocks are now added in their bit planes ([transfer-cpu.md](transfer-cpu.md)).

It had to give the same bytes from one source at 128, 256 and 512 bits. Only the last option was built.

| Option | Why not, or why |
|---|---|
| Groups of 32 values, packed one after another | Needs a routine or a byte shuffle for each width, and widths vary unpredictably |
| Lane-interleaved words | Full vectors need one width for 512 values, and gradients are heavy-tailed |
| Adding bit planes without unpacking | The carry chain is serial, and the optimizer needs the values anyway |
| **Bit planes of 64 values** | Always transpose 16 planes, store all 128 bytes, and advance by the width. No branch on the width below 17 bits |

The order of the values in a plane is whatever the cheapest transposition gives. Two's complement
needs no zigzag step: the shift pair that extends the sign also drops the next block's planes. Widths
are stored apart, so one vector pass validates a buffer and the decoder has no checks.

## Result

CPU nanoseconds a value from `python -m benchmarks.numerics.speed`: the median and range of three
alternating runs on one Zen 5 vCPU of a machine with a load average over 50. Inputs come from memory.

| | NumPy | AVX-512 | AVX2 | Scalar (SSE2) |
|---|---|---|---|---|
| quantize_gradient | 37.61 (34.94-38.77) | 0.51 (0.40-0.54) | 0.74 (0.72-0.78) | 1.62 (1.25-1.84) |
| quantize_gradient with addend | 46.73 (41.74-51.56) | 0.73 (0.51-0.87) | 1.19 (1.18-1.20) | 2.50 (1.68-2.50) |
| add_packed of 2 | 34.25 (26.91-39.59) | 0.76 (0.74-0.84) | 1.19 (1.19-1.34) | 1.86 (1.32-2.00) |
| add_packed of 8 | 81.31 (70.52-87.67) | 2.35 (1.97-2.69) | 3.97 (3.13-4.12) | 4.74 (3.82-6.18) |
| finish_chunk | 30.72 (27.94-35.10) | 0.57 (0.48-0.74) | 1.01 (0.96-1.02) | 1.81 (1.34-2.08) |
| measure_chunk | 21.41 (20.91-26.47) | 0.40 (0.32-0.43) | 0.56 (0.53-0.57) | 0.79 (0.70-0.94) |
| preview_chunk | 55.03 (49.93-65.74) | 3.49 (3.42-5.13) | 5.98 (5.23-6.20) | 5.00 (4.09-6.08) |
| apply_chunk | 48.22 (43.74-54.57) | 1.09 (0.83-1.21) | 1.57 (1.52-2.04) | 1.89 (1.75-2.07) |
| hash_chunk | 2.63 (2.33-3.22) | 2.68 (2.33-2.82) | 2.61 (2.26-2.76) | 2.50 (2.42-2.63) |
| build_weights | 1.72 (1.12-2.24) | 0.30 (0.30-0.32) | 0.35 (0.32-0.36) | 0.33 (0.32-0.48) |
| reading the three arrays | 0.78 (0.64-1.32) | 0.57 (0.54-0.82) | 0.55 (0.53-1.06) | 0.63 (0.45-1.54) |

BLAKE3 and NumPy choose their own instruction sets, so the hash and read rows don't vary by column.

| Function | Estimated limit | Measured with data in cache, best case |
|---|---|---|
| `quantize_gradient` | About 130 vector operations a block at 4 a cycle and 3.5 GHz: 0.15 ns | 0.23-0.27 |
| Each further term of `add_packed` | About 45 operations a block: 0.05 ns | 0.10-0.13 |
| `apply_chunk` | Reads and writes 12 bytes; only reading them takes 0.57 ns | 1.0 from memory |
| `preview_chunk` | BLAKE3 of 12 bytes (1.5-1.9 ns in cache) plus the update (1.0) | 3.5 from memory |

A shard now spends 17-25 ms here instead of 1.3-1.6 s.

## Each change

| Change | Effect, in ns a value |
|---|---|
| `__builtin_shuffle` for the transposition. I expected GCC 12 to fold a loop over lanes into one shuffle; it emitted an extract and a broadcast for each lane, and AVX-512 was slower than AVX2 | `measure_chunk` 0.77 to 0.40; `add_packed` of 2, 1.95 to 0.97 |
| Prefetch 2 KiB ahead. The sign was that `add_packed` of 8 took 5-7 ns on every instruction set, scalar included | From memory: 8 terms 4.6 to 1.45; 2 terms 1.25 to 0.60; preview's update 1.68 to 1.01; apply 1.23 to 1.00 |
| Up to 8 terms in one pass | 2.35, against 7 x 0.76 in pairs |
| Several short passes over tiles of 16 blocks (`4598922`, removed by `f31d024`) | A prototype took quantizing with an addend from 0.395 to 0.275. The complete version, timed alternately: 0.42 to 0.39 on AVX-512, 0.70 to 0.69 on AVX2, and 1.45 to 2.31 on scalar. One wide block also slowed its whole tile |

## The generator

The key is a hash of the shard, and the mixer is a bijection, so one element's errors are independent
between shards whatever the mixer is. I concluded that one round was enough. A test of the errors of
*different* elements disagreed. The largest correlation at any distance within 2^19 values, for a
fraction of 0.5:

| Counter times a constant | One round | Xorshift times the counter | **Two rounds** | NumPy's PCG64 |
|---|---|---|---|---|
| 0.998 | 0.132 | 0.021 | **0.0011** | 0.0013 |

## Left as it is

BLAKE3 is over half of `preview_chunk`. A universal hash in the update's pass could remove most of
that, but the checksum also vouches for snapshots from other peers, and it would no longer resist
collisions. The preview is 0.12 s for the 30m model, and its chunks stream out while it runs.
