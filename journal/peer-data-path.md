# The peer's data path

## Problem

At sixteen labs a peer moves about 1.9 GB a step. On separate machines its own code took 12.7 CPU-seconds for each GB, and a peer of four cores
received 15 MB/s during an optimizer pass. `make bench SCENARIO=peer-load` repeats that load on one machine.

## The benchmark

The peer is real, and so are its host's four processes, whose tasks emit synthetic sums. Each of the 15 members answers with altered copies of the
peer's own heartbeats and chunks, and runs the real `Consensus`. One member overrides every plan with equal shares. The same files run under
c352daf4's Python: `python -m benchmarks.peer_load` from this tree. `--model 81m` takes under a minute, but its steps are too short to fill the link.

- **It does not reach the real machines' figures.** c352daf4 takes 4.6 to 7.0 CPU-seconds a GB here, not 12.7, and falls to 30 MB/s with 55% stolen, not to 15.
  It has no tunnel and no delay in TCP, and wake-ups are cheaper here. The thread that stands for 200 workers holds the GIL, but its CPU time is not counted.
- Stolen time is a real-time loop with slices of 3 ms. Unlike a hypervisor's, the scheduler sees it.
- `clip_norm` is tiny, since an unclipped step computes Muon's directions early. With `muon_precision = "int8"` they are always early. So the rate counts every
  100 ms in which an optimizer thread is runnable and a gradient is arriving.
- A peer that is slow enough resigns as the leader, and no synthetic member takes over. That cost 20 s in the last run with 55% stolen, whose figures for a step
  are therefore void. It received 43 MB/s during a pass. Look for "the election of a leader" in `peer-0.log`.
- Other work kept the machine at a load of 40 to 130. Equal runs differ by 20% in CPU time.

## Profile at c352daf4

One run of 341M on four cores, without stolen time or that thread: `perf` for the CPU time, and `py-spy --gil` for the GIL, which was held 48% of the time.

| Threads | CPU s a step | Share of the GIL's time | Largest parts |
|---|---|---|---|
| `receive` | 2.5 | 30% | Python 0.6, kernel 0.6, AES-GCM 0.5, copies and `malloc` 0.5 |
| `send` | 2.0 | 26% | Kernel 0.9, copies and `malloc` 0.4, AES-GCM 0.4, Python 0.3 |
| Event | 2.5 | 21% | Python 1.8, which is flat |
| `deltas` | 2.2 | 2% | Zstandard 1.7, of which matches and their coding 1.4 |
| `all_reduce`, `coding`, `reduce` | 2.6 | 8% | Zstandard 0.8, kernel 0.6, `malloc` 0.3 |
| `disk` | 1.7 | 2% | Clearing new pages of the page cache 0.9 |
| `state`, `direction` | 37.0 | 9% | The optimizer |

**The rate is limited by hand-offs of the GIL, not by CPU time.** A step had 90,000 context switches. With 55% stolen, a thread waits for a core three to four
times as long as it runs, since every hand-off wakes a thread on a core that may be taken. Page faults (200 to 21,000 a step) and spinning threads play no part.

## Result

341M with the default Muon on four cores, alternately, with `--steps 2 --warmup-steps 2`. Every run ended with the same checksum. In the first run after the
changes, other tests shared the cores.

| | c352daf4 | After | Target |
|---|---|---|---|
| CPU s a GB | 5.0, 5.3, 4.6 | 4.5, 4.2, 4.6 | 5 |
| MB/s during a pass | 83, 76, 84 | 99, 104, 99 | 115: **missed** |
| The same with 55% stolen, in one earlier pair | 30 | 45 | 70: **missed** |
| Step, s | 14.7, 15.1, 13.5 | 18.2, 11.2, 11.6 | |
| From the gradient to the record, s | 11.2, 11.6, 10.3 | 18.0, 11.0, 11.4 | |
| CPU s a step | 44, 46, 41 | 43, 41, 42 | |
| Peak memory, GB | 8.7, 8.7, 8.6 | 8.2, 7.8, 7.7 | 12 |

That earlier pair also ran without stolen time: 5.4 CPU-seconds a GB and 76 MB/s before, and 5.6 and 99 after. **So the gain is in the rate, and the CPU time fell by
only about a tenth.** The link carries at most 125 MB/s, and idles for about 0.3 s between two steps. With `muon_precision = "int8"`, one run before the last changes
took 29.7 CPU-seconds a step, received 106 MB/s, and had its record 2.2 s after the gradient. With `--peer-mbit 0` it received 139 MB/s, and used 3.7 cores.

## Changes

| Change | By itself |
|---|---|
| Two kernels move up to 1 MiB through OpenSSL without the GIL. One thread with its own `epoll` runs those of all ready streams in one batch | 81M: 72 to 80 MB/s, and with 55% stolen 33 to 41, in one run each. Their share of the GIL's samples, without the stand-in, fell from 56% to 23% |
| A stream with a backlog reads 2 MiB ahead | One stream into a process whose other thread runs Python: 2.7, 3.2 and 3.9 s a GB, against 8.2, 7.9 and 5.6 without, and 3.6, 4.4 and 4.3 at c352daf4. No clear gain in `peer-load` |
| Deltas as nibbles, and a Zstandard context for each thread | The `deltas` threads take 1.1 s a step instead of 1.9, and `all_reduce` and `coding`, with the last row, 1.3 instead of 2.0. See below |
| Muon's long batches run on temporary threads with a niceness of 10 | See below |
| One batch joins the planes of all addends, or joins and hashes a finished chunk | By count, 1,450 releases of the GIL fewer in a step. Not timed by itself |

uvloop takes the GIL anew for each callback, and `epoll_ctl` releases it, so the thread has its own loop with edge-triggered sockets.

### The pointer into `ssl`

The kernels need the `SSL *` in a private CPython object. Where `net/openssl.py` finds none, `ssl` decrypts one record at a time. The same commit with and without
it, alternately, at 81M and a load of 100 to 130:

| | With the pointer | Without |
|---|---|---|
| MB/s during a pass | 84, 83, 87 | 75, 79, 76 |
| **The same with 55% stolen** | **57, 57, 55** | **26, 32, 29** |
| CPU s a GB | 6.2, 4.9, 5.1 | 5.0, 5.7, 5.9 |
| The same with 55% stolen | 4.8, 5.1, 4.9 | 5.3, 5.3, 5.3 |
| The single stream above, s a GB | 2.7, 3.2, 3.9 | Over 20 s for 0.2 GB; 66; 39 |

It doubles the rate under stolen time, so it stays. Both paths run in `tests/net`. The pointer works on Python 3.11.7 with OpenSSL 3.0.19, and on conda-forge's
3.11.17 and 3.15.1 with 3.6.5. These lost, by reasoning:

| Option | Reason |
|---|---|
| Kernel TLS | This kernel has no `tls` protocol, and `ssl` enables it only from Python 3.12, and only without memory BIOs. The other path would remain |
| Linking OpenSSL | Every installation would need its headers. The handshake and the certificates' checks would move to C, or the pointer would remain |
| A record layer of our own | [Built and removed](transport.md): it is cryptographic code of ours at the port |
| OpenSSL's own loop over records, through `ctypes` | It needs the same pointer, and waits for the GIL once for each stream |
| A loop in C that also queues and frames | It would save about 0.5 s a step, but workers, spill files and the path without a pointer would keep the one in Python |

### Deltas

Most of Zstandard's time went to short matches among bytes of low entropy. A byte with two differences has few. Normal weights of deviation 0.02; CPU seconds
for 341M values on one core, the best of three rounds:

| Deviation of the update | Bits a value | Encoding | Decoding |
|---|---|---|---|
| 2e-6 | 0.83 to 0.72 | 1.03 to 0.73 | 0.38 to 0.28 |
| 2e-5, as in the warm-up | 2.34 to 1.86 | 1.80 to 0.61 | 0.62 to 0.25 |
| 1e-4 | 3.79 to 3.66 | 0.82 to 0.49 | 0.42 to 0.30 |
| 4e-4, as at the recipe's full rate | 5.81 to 5.65 | 0.92 to 0.69 | 0.45 to 0.47 |
| 4e-3 | 9.57 to 9.50 | 1.59 to 1.98 | 0.77 to 1.25 |
| 4e-4, in fp32 | 24.6 to 24.1 | 2.07 to 3.69 | 1.06 to 2.04 |

So `precision = "full"` pays for it, and the benchmark's early steps overstate the gain.

### Priority

81M with 55% stolen; one run each, so differences under 20% are noise.

| Variant | MB/s during a pass | Step, s |
|---|---|---|
| c352daf4's transport: no priority; the optimizer's threads at niceness 19 | 33; 36 | 8.8; 9.2 |
| New transport: no priority | 36 | 7.5 |
| The optimizer's threads at 10; at 19 | 29; 29 | 10.4; 11.1 |
| The same at 19, with a switch interval of 0.5 ms | 29 | 10.3 |
| The same under `SCHED_IDLE` | 49 | 9.5 |
| **Only long batches, on temporary threads: at 10** | 48 | 7.7 |
| The same at 19; at 10 with slices of 100 ms; under `SCHED_IDLE` | 45; 40; 53 | 8.7; 8.1; 8.2 |

The first row counts the rate from a pass's start, and the others as described above.

**Wrong guess: that a lower priority for the optimizer's threads is enough.** Such a thread is handed the GIL, and then waits for a core behind the others, as do
all that wait for it. A thread cannot regain its priority, so only the work without the GIL moves to another one.

**The price:** other busy processes in the peer's scheduling group now also precede Muon. At a load of over 100 on shared cores, a pass of 81M took 5.5 to 7.9 s instead
of about 3, and one of 341M 18 s instead of 11. The share of that which the priority caused was not measured. `SCHED_IDLE` or 19 would almost stop it.

### Without a gain

81M with 55% stolen, against 48 MB/s: one thread for merges, one for coding and two for deltas gave 45. Also keeping the GIL in kernels of up to 2.5 MB and in
the `ioctl` for unacknowledged bytes, and the gradient file open, gave 51.

## Second pass: what each wait for the GIL moves

### Finding the cause

A preloaded library counted every acquisition of the GIL by thread and line, with its wait. With the int8 Muon and 55% stolen there were about 31,000 a step, and 9,000 of them waited.

- **A contended wait took 14 to 17 ms, however many threads waited.** Each wake-up waits 1.7 ms for its core, and a forced hand-off needs several. So the wait is a latency:
  more threads overlap it, and a serial stage needs more bytes for each wait. Fewer hand-offs in other threads do not shorten it.
- On separate machines, peers of four cores that had fallen behind were saturated while they computed directions, which start only after the previous commit. Then one
  core idled for 5 s, while the pass's three threads waited for the GIL. Together that took 16 s, so they never caught up with steps of 15 s.
- There `malloc` took 1.3% of the machine, under the GIL. Most of the bulk thread's samples in allocations were of 2 MiB for a read-ahead that was then unused.

### Each change

341M with the int8 Muon, on four cores with 55% stolen. The rows are cumulative, and **each figure is one run.** The last two rows had two measured steps instead of three. Muon's own CPU time
varied from 12.7 to 14.8 s with the machine's load, so differences of 15% are noise. Runs of equal length ended with equal checksums.

| | MB/s during a pass | Step, s | Gradient to record, s | CPU s a GB |
|---|---|---|---|---|
| Before | 50, 42 | 23.1, 28.6 | 8.0, 11.9 | 4.7, 4.5 |
| A Huffman kernel instead of Zstandard, and 16 jobs in a batch | 49 | 24.0 | 10.3 | 4.2 |
| 8 chunks in an append; reused read-ahead buffers; a low-water mark of 512 KiB | 50 | 24.9 | 10.6 | 4.1 |
| Several frames in a write; every long read reads ahead; 8 MiB may await the event thread | **74** | 16.7 | 8.3 | 3.5 |
| Six threads for a pass instead of three | 72, 74 | 15.8, 15.6 | **4.4, 4.0** | 3.5, 3.5 |

**Wrong guess: that the number of hand-offs sets the rate.** The first two changes removed a third of them and over a tenth of the CPU time, and gained no rate. The limit was the bulk thread,
which moved one frame of a stream for each wait. The three changes of that row were not timed apart, nor with the first two rows undone.

Then 4d5bafcc and 2b71f166 ran alternately, with two measured steps and equal checksums. The machine's load was 20 to 55, and other tests shared the cores in the last pair.

| | 4d5bafcc | After | Target |
|---|---|---|---|
| MB/s during a pass | 110, 104, 82 | 108, 110, 108 | 115: **missed** |
| The same with 55% stolen | 54, 69, 42 | 70, 75, 68 | 70: met in two runs |
| Step with 55% stolen, s | 20.9, 16.7, 27.4 | 15.8, 15.2, 17.4 | |
| CPU s a step, without stolen time | 24.7, 26.1, 27.6 | 27.3, 25.7, 29.2 | 25 with received directions, which now take 14 |
| Gradient to record, s | 2.1, 2.3, 9.0 | 2.0, 1.8, 2.4 | 7 |

So the gain is under stolen time. **Without it, neither the rate nor the CPU time has improved.**

| CPU s for 341M values, the best of five; before / after | Bits a value | Encoding | Decoding |
|---|---|---|---|
| A delta of deviation 2e-5 | 1.86 / 1.81 | 0.91 / 0.45 | 0.31 / 0.27 |
| Of 4e-4 | 5.64 / 5.65 | 1.08 / 0.73 | 0.70 / 0.52 |
| A sum of deviation 50 | 7.87 / 7.86 | 0.22 / 0.13 | 0.11 / 0.10 |

The two sides ran minutes apart. The first decoder took twice as long, until its four streams were interleaved and its stores scalar. The coder ran 8,000 cases with changed frames under AddressSanitizer.

| Not built | Reason |
|---|---|
| Zstandard's calls for many frames | They are experimental, and would still be a release between two batches |
| Several chunks in one job of a pass | Six threads overlap the same waits in one line, and the injected faults rely on one call for each chunk |
| A second process, or a native loop | With 55% stolen, the step is within 15% of its CPU time over the remaining cores |
| Removing the path without OpenSSL's pointer | A Python with a static OpenSSL, or a newer one, could no longer run a peer. The handshake needs most of that path anyway |

## What remains

1. On separate machines, the peers that fall behind need [directions from others](time-breakdown.md#after-quotas-durable-totals-and-the-batched-data-path).
2. The pool's control code was not changed, and the stand-in for 200 workers still holds the GIL for a fifth of the time.
3. A merge on the peer, a chunk's norm and `AssignmentTerms.add_total` still release the GIL for each chunk.
4. Each status request solves a plan on the event thread: 6% of its time at one request a second.
5. A relay still copies on the event thread.

## An independent check

- **The coders under ASan and UBSan**, built for scalar, AVX2 and AVX-512: 62,000 round trips of bytes, deltas and sums, in buffers of exactly the required
  sizes, each repeated on five optimized x86 builds; and 990,000 truncated, extended or corrupt inputs. None failed. ARM and AMX were not run.
- A Huffman block's 8 bytes of padding are not checked, and change no value. A corrupt coding can decode, so the sum's checksum or the chunk's hash rejects it.
- **Batched updates** from 32 members on occur only in starts, elections and fences: a simulated mesh has none in its steps.
  With 32 real peers of a tiny model on six cores of a loaded machine, alternately with and without them, a step took 0.32, 0.34 and 0.31 s against 0.34, 0.31
  and 0.30 s. The start took 136, 134 and 124 CPU-s against 125, 124 and 110. So they gain nothing at that size; a larger mesh was not measured.
