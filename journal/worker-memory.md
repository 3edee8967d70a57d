# A worker's memory: the plan, the schedule and the heap

**Problem.** No worker may exceed its cap, under a cgroup or under `RLIMIT_DATA`. The 355M model
has 682 MiB of bf16 weights, and with all activations and its gradient it exceeds a 2 GB cap.
The figures come from a 32-core AMD Zen 5 under heavy load from other jobs: memory figures are
reliable, and times are only indications.

## One arena and one scheduling rule

The executor maps one arena and divides it anew for each task, from the task's shard count. The
first forward pass, recomputation, sparse boundaries and resumption all follow from one rule:
before a backward call, run forward from the nearest boundary that the shard holds, and keep the
inner activations of as many of the last stages as fit. A resumed task therefore needs no code of
its own, and the tests resume from random subsets of a checkpoint.

CPU seconds a shard, 30M at context 512, native engine, 8 alternating runs:

| Task | Arena | Best | Median | Worst |
|---|---|---|---|---|
| 1 shard, all kept | 67 MiB | 0.35 | 0.48 | 0.52 |
| 4 shards, all kept | 220 MiB | 0.38 | 0.45 | 0.53 |
| 4 shards, all kept, `MADV_HUGEPAGE` | 220 MiB | 0.34 | 0.46 | 0.53 |
| 4 shards, blocks recomputed | 60 MiB | 0.43 | 0.61 | 0.69 |
| 4 shards, every third boundary kept | 44 MiB | 0.52 | 0.68 | 0.78 |

Several shards a task cost no measurable compute, and divide the gradient traffic. Huge pages showed
no gain above the noise, and touching 800 MiB of them took 0.07, 0.24 and 3.2 s against 0.47 to
0.54 s for small pages, so they were left out at first. With 28 processes at once they did gain, and
are now requested: see [native-kernels.md](native-kernels.md#all-cores-at-once). With stages and quantization stubbed out, a task of
the 1M model takes 0.15 ms of its real 4.8 ms, so the executor itself was not tuned. After the first
task, a task of that model causes 0 to 3 page faults.

## Sums whose size depends on the data

A task of several shards holds the open stage's packed sums. Their worst case is 8 bytes a value,
393 MiB for the 355M head; they are typically under 1.75.

| Option | Outcome |
|---|---|
| Plan for the worst case | Takes about half the arena at 2 GB. |
| Plan for the typical size and hope | Step 1 has a finer quantum: the 30M model retained over 2 bytes a value. |
| **Plan for the typical size; drop the sums that don't fit and repeat the stage for them** | Chosen. A wide step costs time and never memory. |

Chunks of one stage are emitted as they complete and not in layout order, which would make the
head's whole gradient wait for the final norm's.

## The order of the budgets

The first order kept all of one shard's activations before making room for several shards. At 355M
and 2 GB that allowed 1 shard a task; the other order allows 5, for 87 MiB. With 32 MiB saved for
each block, 9 of 24 blocks then had to be recomputed. The native engine now saves 20 MiB a block,
and a task of one shard recomputes nothing.

## The heap

Wrong guess: that budgets for live bytes bound the process. 355M at 768 MiB, largest worker:

| glibc settings | Peak RSS | Peak `VmData` | Page faults | System CPU |
|---|---|---|---|---|
| Default (3 steps) | 741 MiB | **817 MiB** | 342k | 6.9 s |
| One malloc arena (4 steps, as below) | 652 MiB | 727 MiB | 196k | 7.7 s |
| Every buffer mapped separately (threshold 128 KiB) | 541 MiB | 616 MiB | 3,007k | 18.7 s |
| **One malloc arena, threshold 32 MiB, no trimming** | 599 MiB | 674 MiB | 149k | 7.5 s |

The default would have failed under an rlimit. The event thread allocates weights and the compute
thread allocates sums, each in its own malloc arena, so freed weights made no room for sums. Mapping
every buffer is exact, but costs 2.8 s of system time a step. The chosen settings fragment by up to
58 MiB here, so the plan leaves a sixteenth of the cap free, besides budgets that are rarely full at
the same time. `VmData` also counts untouched thread stacks and OpenBLAS's 32 MiB buffer; stacks are
now 2 MiB, and the plan reserves the rest.

## A leak that only spares showed

With 14 workers, 13 shards, relaying and stragglers, two workers of the 355M model ran out of
memory at 2 GB. The first guess, reducers beyond their budget, was wrong: logging `mallinfo2` beside
the budgets showed them within it. On the 30M model the same log showed a worker with no task,
57 MiB of weights and 126 MiB in use. The compute thread's last job still referenced the previous
step's weights while the worker preloaded the next as a spare. The cache now empties the old dict.

## Plan against measurement

Largest worker of a `burstmesh local` run under a hard `RLIMIT_DATA`, with no worker out of memory.
Mixed precision, relayed topology and no faults unless stated.

| Model | Engine | Workers, shards | Cap (MiB) | Peak RSS | Peak `VmData` |
|---|---|---|---|---|---|
| 355M, `standard` faults | native | 14, 13 | 1,907 | 1,622 | 1,659 |
| 355M, direct, one task of 5 shards | native | 1, 5 | 1,907 | 1,478 | 1,575 |
| 355M, `standard` faults | native | 8, 6 | 768 | 628 | 662 |
| 355M, smallest cap | native | 4, 3 | 438 | 339 | 372 |
| 355M, direct | torch | 1, 2 | 1,907 | 1,489 | 1,456 |
| 124M, `standard` faults | native | 14, 13 | 700 | 592 | 634 |
| 124M | torch | 2, 2 | 953 | 792 | 767 |
| 30M at context 1,024 | torch | 2, 4 | 512 | 392 | 357 |
| 30M, smallest cap, `standard` faults | native | 16, 12 | 187 | 108 | 141 |
| 30M, smallest cap, full precision | native | 6, 12 | 213 | 133 | 166 |

## The peer's heap

With 480 sequences a peer peaked at 8,254 MiB, of which about 4,900 are its state and its pool's weights. The first guess was the
collector's budget, but its live sums are about 1,240 MiB. glibc gives each thread a heap of its own. A sum is received, added and
finished on three threads, so each heap grew to about one gradient, and none is trimmed.

A script with that pattern of allocations (778 chunks, four groups, 22 bits a value) peaked at 2,993 MiB, and at 1,488 with
`M_ARENA_MAX = 1`. The peer now has one heap, as workers do.

The run with 480 sequences was repeated at 0d89840 on one machine, with 8 workers on 8 simulated hosts instead of 200 on 15, under the
`standard` faults. In two steps the peer received 29 GB a step, and peaked at 6,919 MiB.
