# Arm's int8 instructions, AMX, and the known-answer test

## Problem

`neon` needs four instructions where `SDOT` needs one, so int8 gained nothing on Arm. Intel's AMX was unused. No Arm or Intel hardware
was available, and the machine for this change had only AVX2. **So nothing here was timed.** A CPU that nobody has tested is guarded only by the
start-up test, and that test missed a wrong accumulation.

## The known-answer test

Its only int8 product had one chain and partial tiles, so the tile never added to an output.

| Option | CPU ms under load: `avx2`, `scalar` | A build whose int8 tile overwrites instead of adding |
|---|---|---|
| Before | 1.4, 8 | **Passes** |
| **32 int8 and 8 bf16 products of two chains**: each transposition and output mode, with whole and partial tiles | 10, 37 | Fails |
| The prototype's 128 products, on one and three threads | Not timed; 30 on AVX-512 by an earlier measurement | |

Threads are left out because helpers never exit and keep the first one's workspace: the test would have fixed that size for a worker's life.
`tests/support/pinned_products.py` has those cases. The chosen test also covers Muon's lower-triangular product.

## Arm

`neondot` uses the indexed `SDOT`, with `neon`'s panels. `neoni8mm` uses `SMMLA`, whose panels interleave pairs of vectors. Linux's HWCAP bits select them.
These are the prototype's multiply-adds a cycle in the inner loop, **from llvm-mca 19, not from hardware**:

| Core | `neon` | `neondot` | `neoni8mm` |
|---|---|---|---|
| Neoverse N1 | 6.7 | 32 | Absent |
| Neoverse V1 | 14 | 63 | 123 |

`BFDOT` and `BFMMLA` round differently from the FMA chain, so `mixed` and Muon cannot use them.

All pinned runs on three emulated CPUs would take about an hour. One pinned run on each, and the digests of int8 products and of Muon's iteration, gave x86's bits
in 8.4 CPU-minutes. The modules differ only in int8 products, so `.ci/check-arm` keeps the digests on all three, and trains on one.
It takes 5 CPU-minutes, and 3:02 to 3:23 on three loaded cores.

One of the first five emulated training runs hung after a fork. The child's backtrace was in qemu itself: `tcg_tb_insert` waited for a lock in GLib's `g_slice_alloc`.
The script now turns that allocator off, and has a timeout. A stress test of forks did not finish with either setting, so the fix rests on the backtrace.

## AMX

| Design | Lines of AMX code | A thread's workspace | Its software model runs on |
|---|---|---|---|
| The prototype: its own packing in AVX-512 intrinsics, larger blocks, and an epilogue between tile instructions | 330 | 861 KiB, on every instruction set | CPUs with AVX512-BF16 |
| **The common packing, and one transposition of `a`** | 100 | 658 KiB, unchanged | Any x86 CPU |

A VNNI panel is already a tile of `b`. The prototype may well be faster, but CI could not execute it on this machine, and tuning that nobody can time is a guess.
Profile packing first when hardware is available. The model is in `tests/`, so no installed build can select it.

| Fault injected into the model | The prototype | Now |
|---|---|---|
| Linux refuses the permission | Silent, and requested by every process | Requested only with the opt-in; logged, next set |
| Tile instructions raise SIGILL | The process dies at import | Logged, next set |
| An unsigned operand | Logged, next set | The same |
| A wrong accumulation | Selected | Logged, next set |

Unverified: any execution on hardware, the CPUID bits, the real `arch_prctl`, and tile state across signals and forks. The compiled `TDPBSSD` has the operand order of GCC's intrinsic.
`amx` can become a default once the pinned runs pass on hardware, and an attempt is faster than with `avx512bf16`.

## Not built

AVX-VNNI, for Intel CPUs without AVX-512: llvm-mca gives its tile 1.3 times `avx2`, and neither this machine nor qemu 7.2 executes it.
