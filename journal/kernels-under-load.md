# The kernels with every vCPU busy

## Problem

A 30m shard takes 0.34 CPU-seconds alone and 0.5 in `box`. Twice DDP's rate needs about 0.36, everything included.

## Roofline

Pinned C loops on 32 Zen 5 vCPUs with nothing else running:

| | 1 process | 28 processes |
|---|---|---|
| `VDPBF16PS` on random data, GFLOP/s | 387 | 320 (265 to 360); 186 while two vCPUs share a core |
| Clock, GHz | 3.16 | 2.94 |
| DRAM read and write for each process, GB/s | 40, 26 | 11, 4 |
| The register tile, over that peak | 0.94 | 0.91 |

So 96.7 GFLOP take 0.30 s at the loaded peak, and 0.36 s on the slowest vCPUs.

## Where a shard's time goes

28 processes with tasks of four shards, in a minute when the peak loop gave 360 GFLOP/s:

| Products | Attention | Fixed point and packing | Norms and the rest | All kernels |
|---|---|---|---|---|
| 321 ms (78% of the peak) | 41 | 17 | 15 | 394 |

## Variants

Builds were alternated call by call within each of the 28 processes, over nine tasks. All gave the same bits.

| Variant | All kernels, ms |
|---|---|
| Unchanged | 394.2 |
| Row tails copied inline, so that loops keep their vectors in registers | 395.7 |
| + panels padded against cache aliasing | 394.9 |
| + the tile unrolled four times | 397.4 |
| + blocks of 256 KiB | 404.4 |
| The unrolled tile, with prefetches into L1 | 391.0 |
| Padding and prefetches into L1, with three ways to prefetch `a` | 392.4, 392.2, 389.4 |

Other tile shapes (6 x 64, 9 x 48, 12 x 32) and panel orders gained at most 2% of the tile's rate under load.
The best variant then measured 1.014 times the unchanged time on whole tasks, and weights in huge pages
0.992. None was kept, and none is in the history: each is a few lines, and inside the noise.

## Prefetches into L1 on a busier host

The host's load changes the result: unchanged kernels took 360 to 480 ms with the same 28 processes. These
three runs, with tasks of one shard and builds alternated call by call, fell in its slower periods. Times are
milliseconds in all kernels, without Python.

| Peak loop, GFLOP/s | Unchanged | Hint T0 instead of T1 | + `a`'s next 32 rows, hint T1 | Hint T0, padding and the unrolled tile |
|---|---|---|---|---|
| 334 | 447.7 | | | 441.8 |
| 345 | 448.3 | 431.6 | 428.2 | |
| 325 | 479.0, with cycle counters | | 454.7, with and without them | |

So the hint of the prefetch in `multiply_tile` gained 3.7% by itself in one run, and 4.5 to 5.1% together with
the prefetch of `a` in two. Packing and the epilogues took about a quarter less time. That disagrees with the
whole-task figure above, and the host's load is only a guess at the reason. The hint alone then gained nothing
on [whole steps](box-ablation.md#the-prefetch-hint), so it is not adopted.

Prefetching the source and the target of the next block inside `pack` gained nothing in one process. With data
in L2, packing takes 1.4 to 1.9 ns a cache line. A source offset by 32 bytes adds 10 to 50%, and a row stride
of 4 KiB adds 30 to 65%, but padding the activations' rows gained under 1% of a task.

## Pinning

In `box`, a worker's threads migrate about 170 times a step. Pinning each worker to a vCPU, and the peers to
the other four, for alternate runs of three steps, cut a task's CPU time from about 2.05 s to 1.9. The step did
not get shorter (2.54 to 2.80 s against 2.40 to 2.75), because workers then waited longer for their peers.
A launcher cannot know which cores are its own, so nothing is pinned.
