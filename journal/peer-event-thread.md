# The peer's event thread at 16 labs

## Problem

In `hosts`, the peer's event thread was 97% busy during the last sums, although four of its eight cores idled. At a step's start it wrote
7 to 50 MB/s of weights to a link of 125 MB/s. With 16 labs the same thread also carries about 600 MB of scatter and gather each way.

## Method

A throwaway rig ran one real 355m peer on 8 cores, behind `tbf` at 1 Gbit/s. One process played 200 workers and 15 aggregators, with reports,
credits and synthetic sums, a 7 s attempt, and one host's attempts reported as blocked. Another played 15 members that answered after 100 ms.
It had no worker faults and no delay in TCP. The peer received about 950 MB a step, and sent 800.

**Other work kept the machine at a load of 30 to 190, and was also on the peer's cores.** Equal runs differ by a factor of three at a step's
start. Counts of calls and CPU times are steadier than wall times. No real machine has run these changes.

| Roofline in the rig | s |
|---|---|
| From the complete gradient until the embedding and the first block (31 MB) have left | 0.25, and about 0.1 for the first chunk |
| From the last attempt's end until the complete gradient: 7.8 s of the inbound link, from 2.3 s into the attempt, and two hops | About 3.3 |

## Where the time went

CPU seconds of the event thread in one step, 10 in all:

| Part | s |
|---|---|
| Receiving: kernel, OpenSSL and framing | 2.6 |
| Sending | 1.9 |
| 40 reconciliations of 40 ms | 1.7 |
| The mesh's ticks, of which the pool's capacity is 0.3 | 0.8 |
| 10,000 reports | 0.7 |
| Garbage collection | 0.55 |
| Outlier detection and acknowledgements for 778 sums | 0.5 |

The slow start has another cause. Six job threads then take the GIL an estimated 8,000 times. Every call into OpenSSL or the kernel releases it, and
getting it back took the event thread 0.1 to 1 ms. A report needed eight such calls, so **one turn of the loop lasted 0.5 s**, and a link of weights
gets one send buffer in each turn.

## Changes

| Change | By itself |
|---|---|
| Whole TLS records are read into a buffer, and a short `recv` is not repeated: two GIL releases for a small message instead of eight | First weights after 2.8 to 4.2 s in three runs before, and after 0.9 to 2.5 s in two runs after. The load fell meanwhile, so that overstates the gain |
| A peer sends 512 KiB at a time, and a frame's head joins its payload | 1,170 calls to encrypt in the first 2 s, instead of 1,960. The wall times were within the noise |
| No `ioctl` for a worker's link that has carried only small messages | The profile had 5,400 a step, each with a GIL release. Not timed alone |
| Workers' speeds and the report interval are cached | The profile had 270,000 computations a step. With the last row, a reconciliation took 25 ms instead of 40, and a tick 10 instead of 13 |
| A reconciliation follows the last one after at least four times its duration | That bounds those caused by events to a fifth of the thread. The rig did not reach the bound, so it shows no gain |
| `gc.freeze`, and a threshold of 10,000 | Collections took 0.04 s a step instead of 0.55 |

Commit 2ac79e4 and all of these changes ran side by side three times, on swapped cores, at a load of 40 to 60. Times are medians of steps 3 to 5.

| | Before | After |
|---|---|---|
| The event thread's CPU seconds a step | 9.0, 9.6, 7.9 | 8.9, 8.7, 7.6 |
| From the last attempt's end until the complete gradient, s | 5.1, 5.3, 4.8 | 4.7, 4.4, 4.9 |
| From the complete gradient until the first block has arrived, s | 3.0, 3.4, 3.8 | 2.5, 4.0, 3.3 |
| Step, s | 15.6, 16.1, 15.7 | 14.4, 15.8, 16.0 |
| Peak resident memory, GB | 6.3, 6.3, 6.4 | 6.4, 6.5, 6.5 |

**So the start shows no gain under load.** The event thread then ran for only a third of the first 1.5 s, and slept about 1,500 times.
Under `SCHED_RR`, other work could not delay its wake-ups, which is closer to a machine of its own. Each variant ran twice, beside another:

| Seconds; medians of three steps | Before | After | After, with 2 + 2 job threads |
|---|---|---|---|
| Until the first block has arrived | 1.02, 1.13 | 1.29, 0.69 | 0.50, 0.46 |
| Until all weights have | 2.44, 2.57 | 2.53, 2.00 | 1.82, 1.86 |
| The optimizer's two passes | 1.62, 1.65 | 1.70, 1.53 | 1.99, 2.35 |
| From the last attempt's end until the complete gradient | 4.76, 4.80 | 4.18, 4.51 | 4.88, 4.53 |
| Step, mean | 12.99, 13.56 | 12.54, 12.43 | 12.52, 12.46 |

The target of 0.6 s is missed, and the tail is about 1 s above its roofline.

## What failed, or was not built

- **At most eight readable sockets a turn**, through a nested `epoll`, so that writers and timers run more often. When the GIL was slow, writes and ticks took
  the whole thread, and it read 65 times in 2 s. Healthy relays counted as silent and were replaced, and one run stalled. Reports must not wait for bulk data.
- **`SCHED_BATCH` for the job threads**, so that they never preempt the event thread. Its context switches fell to a third, but the optimizer pass took
  12 to 15 s instead of 4, beside the unchanged code at a load of 93.
- **Two threads for the preview and two for deltas**, instead of three each. The first block came sooner in all four runs side by side; under load,
  after 1.1 and 3.2 s against 2.7 and 3.8. But the step was no shorter, a catch-up needs the slower passes, and under load one step had all weights only
  after 10 s and another a tail of 8.8 s, for no known cause. It is the next thing to time on real machines.
- **TLS on a thread** (since [built](bulk-threads.md); this reasoning was wrong). Python's `read` returns after each record of 16 KiB, so that thread would need the GIL 64 times a MB, and would stall behind every
  reconciliation. Only a native loop or a second process avoids that. It is the largest item left: 4.5 of the 10 s above.
- **Entropy coding between peers** ([sum-coding.md](sum-coding.md)) would save about 0.5 s of the link, and cost as much on this thread.

The exchange has no avoidable round trip. Each chunk takes one hop to its owner and one back, owners are interleaved, the norm is measured as chunks
arrive, and the weights leave before the fsync and the vote.
