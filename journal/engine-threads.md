# Threads in the native engine

## Problem

An attempt took as long as a step should, and idle cores could not help a late one. A probe with static OpenMP
loops over products and attention gave 3 to 5.4 times on eight threads. Real hosts also run an aggregator and
other attempts, so the loops must tolerate threads that have no core.

Every figure here comes from eight vCPUs of a 32-vCPU Zen 5 at a load average of 14 to 80, and other jobs
often ran on those eight too. Variants were loaded into one process and alternated from stage to stage, for at
least three rounds. "3 blocks" is 355m with 3 blocks and an eighth of the vocabulary.

## Design

[docs/internals/native-engine.md](../docs/internals/native-engine.md#threads) describes the loops and their items.

| Choice | Reason |
|---|---|
| A queue is a range in one word; a thief takes its back half | Consecutive items share a packed block, or a head's keys. With one shared counter, every thread would pack every block |
| All items start in the caller's queue | One store publishes a loop. With a range for each thread, a helper that is late from the previous loop could overwrite its new range |
| A helper reads the loop only after it has taken an item | The caller then counts unfinished items, not threads, and never waits for one that has not begun |
| A thread always empties its own queue | It may have stolen just as the thread count fell. If it left, nobody might run those items |
| The event thread sets the count in C | The executor reports progress only once in a forward stage, which takes up to 0.3 s |
| Helpers map their own workspace | The arena and the smallest cap do not depend on the thread count |
| The norm's backward pass has three loops | Its weights' gradients are sums over rows in order. One thread runs them on 16 rows at a time |
| Fixed point writes each item at its worst-case offset, then compacts | A block's width is known only after rounding |

At 355m and 2 GB, seven helpers (19 MB) at first cost the plan its kept activations, by 0.4 MB. The stages now
compute a norm's output gradient in their input gradient's array, and the head's logits in the chunk's buffer. The
smallest cap fell from 435 to 431 MiB.

## OpenMP against our own threads

Commit 4f10ea5 has OpenMP, with the same queues and items, and 60f403b removes it. Wall milliseconds in kernels
for 3 blocks in int8, as own / OpenMP, with CPU milliseconds in brackets:

| libgomp's waiting | 8 threads, cores free | 8 threads and 3 busy loops | 3 processes of 4 threads |
|---|---|---|---|
| 5,000 spins | 163 / 170 (1,247 / 1,190) | 248 / 509 (1,187 / 2,288) | 377 / 505 (1,054 / 1,186) |
| `PASSIVE` | 178 / 311 (1,336 / 1,388) | 234 / 355 (1,129 / 1,223) | 343 / 607 (1,136 / 1,170) |
| Default | 236 / 177 | 331 / 4,776 | 476 / 909 |

In the last row libgomp's threads go on spinning while ours are timed, which inflates our figures. OpenMP equals
our threads on free cores, and loses beside others: its barrier waits for every thread. Its waiting policy is also
shared with PyTorch. It was not tested across a fork or at an rlimit.

## Waiting

**Superseded in part:** a helper now yields for 1 ms ([attempt-profile.md](attempt-profile.md)).

The same workload, on about six free cores:

| An idle helper | 8 threads | And 3 busy loops | 3 x 4 threads |
|---|---|---|---|
| **Yields for 0.2 ms, then sleeps** | 200 | 319 | 395 |
| Spins for 0.2 ms without yielding | 220 | 422 | 394 |
| Sleeps at once, as does the caller | 273 | 423 | 541 |
| Also yields between items, every 0.2 ms | 202 | 313 | 416 |
| Also sleeps for 5 or 20 ms after a long yield | 202, 199 | 315, 309 | 421, 461 |

I expected the last two to gain much, since a helper would lose its core between items and not within one. They
gain nothing, and are not kept. Nor did it help to leave queues of under 4 or 8 items unstolen, to save their packing:
242 and 248 against 240. Blocks of at least 96 lanes instead of 128 gave -3 to +2%.

## Result

Whole attempts with two or three other threads on the eight cores. Medians of wall time, with the added CPU time:

| | 1 thread | 2 | 4 | 8 |
|---|---|---|---|---|
| 355m, `mixed` | 10.5 s | 1.9x, 6% | 3.1x, 21% | 4.8x, 37% |
| 355m, int8 | 6.15 s | 1.7x, 16% | 2.8x, 37% | 4.1x, 74% |
| 30m, `mixed` | 0.556 s | 1.9x, 5% | 3.0x, 28% | 3.8x, 46% |
| 30m, int8 | 0.380 s | 1.7x, 20% | 2.5x, 52% | 3.2x, 105% |

Other runs gave 4.2x (int8) and 2.7x (`mixed`, with most cores taken) for eight threads at 355m.
**The target of 6x was not reached, and no quiet host was measured.** What is known of the loss:

- Python, and the copy of each packed sum, take about 0.2 s of an attempt on the calling thread, with no single hot
  spot. That alone limits int8 to about 6.5x. Fixed point gains under 2x, since each chunk is compacted serially.
- The vCPUs behave like hardware threads: eight separate processes each took up to 1.4 times the best time of one.
- Backward attention has one item for each KV group, so the Llama shape uses three threads there. Dividing a group
  without changing the order of its sums would compute the scores twice. It was not built.

The planner's limit, the square root of context x width^2 / 2^21, is an estimate. No model under 30m was timed.
