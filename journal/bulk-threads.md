# Bulk data off the peer's event thread

**Superseded in part:** one thread now calls OpenSSL from kernels ([peer-data-path.md](peer-data-path.md)).

## Problem

At 355M the event thread needed 8.5 CPU-seconds a step, half of them for TLS, system calls and copies
([peer-event-thread.md](peer-event-thread.md)). In [`wan-local`](wan-local.md) at 1,000 Mbit/s, the slowest peer's pool delivered its last
sum up to 1.8 s after its last attempt, in steps of 4.8 s. Streaming the sums gained nothing there.

The event thread of such a peer, by `perf`: 51% Python, 23% kernel, 12% OpenSSL, 10% libc. By `py-spy`, which includes waits for the GIL,
the connections' reads and writes had 43% of its samples. No hashing appeared: the all-reduce already hashes on a job thread.

## Roofline

A peer moves at most 0.125 GB/s in each direction. The system's AES-256-GCM takes 0.44 CPU-seconds a GB, and plain TCP 0.2 to receive and 0.35 to send
([transport.md](transport.md)). So the floor is about 0.7 CPU-seconds a GB, and what can be gained is the thread on which it is spent.

## Options

A throwaway rig received payloads of 500 kB while the main thread ran Python for 40% of the time. Three alternating runs, on Zen 5 at a load of 30.

| Option | Event thread, CPU s a GB | Elsewhere | GB/s | Verdict |
|---|---|---|---|---|
| As before: memory BIOs, 512 KiB a system call | 0.68 to 0.89 | 0 | 0.59 to 0.77 | |
| 4 MiB a system call | 0.61 to 0.92 | 0 | 0.61 to 0.85 | Within the noise: a TLS record stays 16 KiB |
| A blocking `SSLSocket` on a thread | 0 | 1.04 to 1.12 | 0.52 to 0.55 | Two system calls a record, and a thread for each stream |
| **Memory BIOs on a thread** | 0 | 0.72 to 0.89 | 0.56 to 0.71 | Kept |
| A subprocess, with plain text on a Unix socket | 0.18 to 0.20 | 0.81 to 0.95 | 0.55 to 1.13 | A session cannot leave its process, so handshakes would move too |
| OpenSSL's own loop over records, through `ctypes` | 0 | 0.71 to 0.85 | 0.77 to 0.82 | Needs a private pointer of CPython, and symbols that static builds lack |

**An earlier guess was wrong:** that a Python thread is useless because it takes the GIL for each record. It reaches five times the link's
rate, and 0.8 of the native loop's.

## Design

Two threads with an event loop each, `send` and `receive`, serve any number of streams. A link's first payload of 16 KiB moves its payload streams
there for good. So members' control streams and the links of workers that only report never change threads, and no option or protocol field is needed.
An aggregator's reports share their stream with its sums, as before. Workers start no thread, and the simulator has its own links.

## Gain by itself

`python -m benchmarks.transport`, for each GB sent or received, alternately, at a load of 40 to 50:

| | Before | After |
|---|---|---|
| Event thread, CPU s (three runs) | 0.97, 0.94, 0.82 | 0.06, 0.05, 0.04 |
| All threads, CPU s (the same) | 0.97, 0.94, 0.82 | 1.08, 0.98, 1.05 |
| Wall s (the same) | 1.15, 1.12, 1.12 | 1.12, 0.99, 1.26 |
| Wall s, with the highest CPU weight (two runs) | 1.06, 1.06 | 0.81, 0.92 |

It costs 4 to 33% more CPU time for those bytes, with 7,000 context switches a GB.

| `wan-local --quick --parts 1000 --fault-free --steps 6` at 4226c1b, alternately, at a load of 80 to 120 | Threads disabled | Enabled |
|---|---|---|
| Mean step, s | 4.95, 4.56, 4.89 | 3.94, 3.74, 4.27 |
| The event thread's CPU s a step | 0.54, 0.51, 0.50 | 0.31, 0.31, 0.35 |
| The peer's | 1.15, 1.11, 1.08 | 1.29, 1.31, 1.43 |
| Labs without shards | 1 | 0 |

That is 1.24x. One earlier pair, before the planner sent link probes, had means of 4.84 and 3.72 s. On Zen 3, where an attempt takes 7 s and compute dominates, the
full setting took 13.8, 12.7 and 12.0 s before, and 12.0, 11.7 and 12.2 s after.

Send queues are ordered by step, then pool sums before finished chunks, then by chunk. A pool sum needs a further hop, so it must not be the last to leave.
The order was not timed by itself. With `gradient_delay = 1`, `equal-200` took 2.88 and 2.91 s, and its bytes need 2.7. Sending the next step's sums
without waiting for the peer's own finished chunks gave 2.80 s, in a run whose link carried fewer of its bytes in the measured steps, so that wait stays.

## What failed, or was not built

- One `malloc` arena, or a larger top pad, for the receiving thread: it had only 110 to 150 page faults a GB anyway.
- Separate streams for each direction, to avoid the session's lock: 0.83 and 0.81 s a GB, within the noise. The first slow runs were waits for a core.
- The first version cleared a closing link's queue before the sending thread had written its last messages. A new test found that.
- A relay's copying and a lagging peer's hashing of fetched chunks remain on the event thread. The former had 16% of its samples on a peer that relayed for three labs.
