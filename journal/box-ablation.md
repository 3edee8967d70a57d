# Each change's own gain in `box`

All runs are on 32 Zen 5 vCPUs with nothing else running, in three rounds that alternate the variants. Every run
of the native engine ended with the reference's checksum. Figures are tokens a second.

## Engine, transport and preemption

Nine steps a run; three for the torch engine, and five for DDP.

| Variant | Fault-free | `standard` | Own gain, fault-free |
|---|---|---|---|
| Commit 0352e61 (from baseline.md, not in these rounds) | 4,960 / 4,810 / 4,809 | 4,267 | |
| Today's code with `--engine torch`: fixed point and codec in C, and the pipelined step | 10,680 / 10,630 / 9,882 | | 2.2x |
| 1bb8490: the native engine | 23,160 / 22,010 / 21,460 | 22,200 / 18,110 / 18,710 | 2.1x |
| 9505c4d: TLS records in batches | 24,220 / 23,420 / 23,670 | | 1.07x |
| Preemption of tasks that lag by 0.2 shards, even quotas and a full-size warm-up | 23,740 / 23,470 / 22,570 | 22,370 / 20,810 / 18,370 | 0.98x |
| DDP | 15,210 / 15,400 / 13,870 | | |

DDP was slow on that day. On two others it reached 16,700 to 17,700, which earlier-figures.md uses.

## Preemption lost

**Wrong guess:** I expected preemption (step-tail.md) to remove most of the 0.35 s that a step waits for its slowest
worker. It added 5% to the workers' CPU time and 23% to a peer's inbound bytes, and gained nothing without faults. So
the least lag went from 0.2 to 0.6 shards, and that was compared with no preemption, for ten steps a run.

| Order within a round | Part | With preemption | Without |
|---|---|---|---|
| Preemption first | Fault-free | 21,990 / 22,080 / 23,660 | 21,940 / 23,390 / 23,620 |
| | `standard` | 18,800 / 21,030 / 18,740 | 21,460 / 21,630 / 20,570 |
| Preemption last; the other column has the prefetch below | `standard` | 22,090 / 19,400 / 19,850 | 20,980 / 20,080 / 19,760 |

It won one of six pairs under faults by more than 1%, and a peer received 2 to 17% more. In the simulator it did
shorten a step whose one worker is 1.4 times slower, so it may suit pools of unequal processors, which were not
measured. It is present from df4f898, and a3156ea removed it.

## The prefetch hint

kernels-under-load.md left a prefetch into L1 undecided. On whole steps without faults:

| Order within a round | Hint T0 | Unchanged |
|---|---|---|
| Unchanged first | 22,200 / 23,910 / 23,940 | 21,990 / 22,080 / 23,660 |
| T0 first | 22,980 / 22,270 / 22,210 | 22,620 / 22,200 / 22,530 |

The first row alone looked like a gain, and the second shows none. The hint is unchanged.

## What is left

Twice DDP's rate is a step of 1.65 s, or 0.41 s a shard with everything included. The products alone need 0.30 s at the
loaded peak of a vCPU, and 0.36 s on the slowest one. The kernels take 0.39 s and a whole worker 0.50 s. The step is
2.33 to 2.59 s, against 2.0 s for the mean worker, because vCPUs differ in speed.

## With canaries and the verifier

Int8 on 32 quiet vCPUs with AVX2, ten steps, alternating. Commit a201d21 had 9,270 / 10,550 / 10,300, against 9,525 / 10,730 / 10,990 for ce3ffbc: 0.96x.
The workers' CPU time was within 5%, and the peers' rose from 0.05 to 0.11 s a shard. Most of that is the verifier. A host's turn comes every fourth step, as promised, and its
task has four shards, so samples are 3.6% of the work instead of 1%. That was kept.

BLAKE3 was 4.4% of a worker's time, since a task hashed each stage after every shard. It now does so once. That gain was not timed by itself. On another machine of the type,
`box` then had 8,869 / 8,557 / 9,510, and DDP 5,460 / 5,472 / 5,773: **1.62x, short of 1.8x.** On Zen 5 the kernels are 78% of a worker's time, and Python 7%.

## At commit 658511e8

int8 on an otherwise idle 32-core EPYC without bf16 instructions, in three alternating rounds of three or four measured steps. The reference was not run.

| | Tokens/s | Over DDP | Goal |
|---|---|---|---|
| DDP | 5,668, 5,577, 5,306 | | |
| Synchronous | 9,510, 9,787, 9,285 | 1.68, 1.75, 1.75 | 1.8 |
| `gradient_delay = 1` | 10,070, 9,190, 8,944 | 1.78, 1.65, 1.69 | 2.2 |

112 shards of 1.44 to 1.64 CPU-seconds fill the 28 cores for the whole step, so the delay has nothing to hide.
