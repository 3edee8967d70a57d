# Tuning the native kernels

## Roofline

One sequence of 30m is 90.2 GFLOP of weight products and 6.5 of causal attention. A loop of independent
`VDPBF16PS` gives 406 to 437 GFLOP/s on a quiet core, and 280 to 363 in each of 28 processes. That is 0.23 s
and about 0.29 s a sequence. A core read 105 GB/s from L2, about 70 from L3 and 11 to 17 from DRAM; with
28 processes, 5 to 13 from DRAM.

A weight takes 8 cycles of arithmetic in each product, and 0.6 to 1.2 to arrive from DRAM. So loads that
don't overlap arithmetic would cost 7 to 15%, for the weights alone. The design follows from that.

## Measuring on a shared machine

Whole runs of the same code varied from 0.41 to 0.62 s. The peak loop itself alternated between about
430 and 315 GFLOP/s, presumably with the load on the core's other hardware thread. So variants were
loaded into one process and alternated, and each figure below is the sum over kernel calls of the
fastest of 15 to 25 runs, for 3 blocks and 3/8 of the head (multiply by 8/3 for 30m). Figures in
different rows come from different runs of that harness; compare only within a row.

## The matrix product

**Superseded in part:** the blocking and packing are those of [packed-operands.md](packed-operands.md).

Both operands are packed into one panel format, so one tile serves forward, both backward products and
attention. A 512 KiB block of activations stays in L2 while the weights pass in strips, straight from
their chunk buffers. Each 32 rows queue the cache lines that are needed next, and the tile's inner loop
issues one prefetch an iteration.

Rejected on paper: repacking a stage's weights when it opens (an exposed pass through DRAM, about 7% with
one sequence a task), and one call for each chunk (for 355m, `ffn_down`'s input gradient would pass through
memory eight times).

| Change | All products, ms | Kept |
|---|---|---|
| Tile 8 x 32 to 8 x 48 | 97.9 to 95.3; medians under load 161 to 147 | Yes |
| Epilogue compiled for the two common cases, and prefetch addresses written eight at a time | 101.9 to 97.4 | Yes |
| The tile writes plain float32 outputs itself | 97.4 to 95.1 | Yes |
| Block of 256 KiB instead of 512 | 95.1 to 97.9; 355m shapes 518 to 550; AVX2 465 to 479 | No |
| Chains of 256 instead of 512 | Medians 161 to 168 | No |
| Strips of 192 columns instead of 96 | 95.1 to 94.5; 355m shapes 518 to 505; no gain with 28 processes | No |
| Pack the next strip a block at a time between tiles | 92.0 to 93.7; with the activations too, 94.9 | No |
| Keep pieces of 64 or 128 vectors of a strip in L1 across 32 rows | 89.6 to 91.2 and 90.6 | No: 3fde8e6 has it |
| Huge pages for the arena | 97.7 to 96.7; see below | Yes |

I expected 8 x 32 to be enough: 16 accumulators cover the latency, and 512 divides by 32. Alone, with
operands in L2, it reached 84% of the peak loop and 8 x 48 reached 96%. With the other hardware thread
busy they reached 79% and 84%. Instruction count matters more than I guessed.

Cycle counters put packing at 11% of a product's time, about 7 cycles a cache line. I expected
out-of-order execution to hide that if small blocks were packed between tiles. It hid nothing, perhaps
because the tile already uses half of L2's bandwidth. That experiment was never correct at matrix edges, so
it is not in the history.

## All cores at once

Whole tasks with fixed point and packing, 28 processes, median CPU seconds over six alternating rounds.
Other jobs were running, and single rounds ranged from 0.40 to 0.49.

| 96 columns | With huge pages | 192 columns | 192 columns, 256 KiB | Peak loop |
|---|---|---|---|---|
| 0.435 | 0.415 | 0.441 | 0.423 | 353 GFLOP/s |

Huge pages were faster in five rounds of six, and changed nothing for one process on Zen 3. They are
requested only for a working set of 12 MiB or more. My aim was 0.33 s. That is 83% of this peak, and the
engine reached 66%.

## AVX2, and a second CPU

The 4 x 24 tile reached about 90% of the AVX2 peak on Zen 5, so I thought it finished. On an otherwise idle
Zen 3, whole tasks reached only 73% of 102 GFLOP/s. The disassembly showed that GCC reloaded an operand for
16 of every 24 FMAs. Pinning the operands with empty `asm` made it spill a sum instead. Writing the FMA
itself in assembly gave a clean loop. Seconds a sequence on Zen 3, three runs:

| Variant | One process | 28 processes |
|---|---|---|
| Intrinsics | 1.37, 1.28, 1.34 | 1.87, 1.98, 1.86 |
| Assembly FMA (kept) | 1.28, 1.20, 1.27 | 1.71, 1.87, 1.79 |
| And L1 pieces of 256 | 1.31, 1.28, 1.27 | 1.75, 1.97, 1.82 |
| And L1 pieces of 128 | 1.25, 1.25, 1.30 | 1.68, 1.85, 1.81 |
| L1 pieces of 256, block of 256 KiB | 1.26, 1.30, 1.28 | 1.90, 1.93, 1.86 |
| L1 pieces of 256, strips of 192 | 1.23, 1.29, 1.25 | 1.90, 1.96, 1.82 |

Without bf16 instructions both engines run the same float32 FMAs. PyTorch reached 68% of the Zen 3's peak,
so 1.5 times its speed would exceed the peak; the native engine was 1.10 times as fast.

## PyTorch's best settings

The comparison tries fused and unfused attention at each batch size, compiles blocks and head, and stops
glibc from returning large tensors to the kernel. Unfused attention was faster for 30m in bf16: 0.49 to 0.58 s
against 0.60 to 0.92. PyTorch's time excludes fixed point and packing, and ours includes them.

## Attention and activations

| Change | Result | Kept |
|---|---|---|
| Softmax writes packed panels directly, saving three passes over the scores | Forward 1.09 to 1.12 ms a block, backward 3.08 to 3.27 | No |
| FMA in `exp2` | Forward 1.09 to 1.02, backward 3.08 to 2.96 | Yes |
| `-fschedule-insns -fsched-pressure`; `-mtune=znver3` | Within noise | No |
| FMA and folded constants in GELU | 6.0 to 5.0 ns a vector | Yes |
| Four vectors of GELU interleaved | 5.0 to 4.3 ns, under 1 ms a sequence | No: more code |

I first avoided FMA outside the product, since Zen 5 has separate adders and the scalar build must call
`fmaf`. But these loops are limited by the length of their dependency chains, not by throughput.

## Python

The interpreter took 6.5% of a task, for about 12,000 calls. Each kernel evicts the interpreter from the
caches, so a call there costs many times its usual price. The profile is flat. Weights' views are now
made in one batch, the layout's sizes are cached, and a nested function no longer evaluates its
annotations for each chunk; these were 20% of the interpreter's samples, and I didn't time them apart.

## Where the time goes

`perf`, whole tasks with fixed point and packing, before those Python changes:

| Part | Share |
|---|---|
| The tile | 74% |
| Packing operands | 7% |
| Python and NumPy | 6.5% |
| Fixed point and codec | 3% |
| Epilogues, GELU included | 2.6% |
| Norms and bias sums | 3% |
| Softmax, prefetch queues and the rest | 4% |

Not tried: reading bf16 activations without packing them (at most 2%, and every producer would have to
flush small values), and Strassen's algorithm, which would round sums of different tokens to bf16.

`python -m benchmarks.engine` on Zen 5, every run since fixed point became native. Times are median CPU
seconds a sequence, and the machine was never idle.

| Model | Native | PyTorch | Ratio | Share of the peak |
|---|---|---|---|---|
| 30m | 0.431, 0.395, 0.340 | 0.601, 0.587, 0.489 | 1.39, 1.49, 1.44 | 72, 69, 77% |
| 355m | 10.3, 8.62 | 16.2, 11.3 | 1.57, 1.31 | 67, 73% |
| Llama, 30 x 576 | 4.04, 4.07 | 5.78, 5.27 | 1.43, 1.29 | 69, 64% |
| 30m, AVX2 only | 1.71 | 1.72 | 1.01 | 69% |

The AVX2 run predates the assembly FMA, and the second runs of 355m and Llama tried only a batch of one for
PyTorch. The target of 1.5 is missed. In a quiet minute the Llama shape's large products ran at 85 to 95% of
the peak, so the rest would have to come from attention, Python and the elementwise passes together.
