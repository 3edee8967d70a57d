# Giving the other systems their best

A ratio to a badly configured DDP would mean nothing. These are the settings that were tried. The first two
tables are from a shared machine, so differences under 20% are noise.

| One core, 30m, bf16 autocast, 4 sequences | Tokens/s |
|---|---|
| Eager, fused attention, glibc's default allocator settings | 669 |
| The same, with freed tensors kept in the heap (`MALLOC_MMAP_THRESHOLD_`, `MALLOC_TRIM_THRESHOLD_`) | 873 |
| Compiled, fused attention, microbatch 4 / 1 | 646 / 722 |
| Compiled, attention as plain products, microbatch 4 / 2 / 1 | 881 / 812 / 970 |
| Compiled, bf16 parameters without autocast | 745 to 751 |

| DDP, 28 processes | Tokens/s, four steps |
|---|---|
| Eager, microbatch 4, bf16 all-reduce | 11,990 to 12,720 |
| Blocks compiled, microbatch 1, fp32 all-reduce | 11,370 to 13,100 |
| Blocks compiled, microbatch 1, bf16 all-reduce | 12,250 to 13,910 |
| Blocks compiled, microbatch 2, bf16 all-reduce (chosen) | 12,670 to 15,160; on the quiet machine 16,680 to 17,530 |

Compiling block by block keeps the all-reduce overlapped with the backward pass. Bucket sizes were not compared.

## Under faults

Where the fault model leaves a choice, it favours the other system. Its kill timers follow its own, longer step. Only
the killed process has a launch delay, even though torchrun restarts all of them. A run that times out is credited with
its unfinished step. The runs are eager, because compiling adds about 15 s to each restart.

| Tokens/s | Zen 5: fault-free | `standard`, 50 s | Zen 3, fp32, contended host: fault-free | `standard`, 75 s |
|---|---|---|---|---|
| DDP with torchrun and a checkpoint each step | 13,100 | No step; 1 kill | 5,012 | No step; 1 kill |
| torchft | 7,003 | No step; 7 kills | 3,085 | No step; 7 kills |
| hivemind | 8,100 | 6,400 | 3,249 | 3,740; 5 kills |

With 28 processes, nearly every step has a straggler, so a synchronous step takes up to ten times as long. In that time
another process is usually killed, and the step starts again. The windows are short: they bound the rate from above, and
do not show that these systems never finish a step. hivemind lets fast processes fill the batch, so it keeps going; its
replicas are not equal, and a batch is whatever arrived. Its Zen 5 figures were computed from its event log by the
benchmark's rule, because that run was interrupted while it cleaned up.

Windows of 300 s on Zen 5 gave the same picture. torchrun finished no step through 8 kills (at most 191 tokens/s; 12,210
without faults). torchft had 34 kills and gaps of up to 190 s (539 tokens/s with its unfinished step; 10,220 without faults).
In the same run, burstmesh reached 22,340 tokens/s without faults and 20,530 under `standard`.

torchft and hivemind could not be resolved into one environment, so each has its own.
