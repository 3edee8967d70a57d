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

## What remains

After the changes, the data path's CPU seconds in a step of 341M were: `bulk` 2.8 (kernel 0.9, AES-GCM 0.8, Python 0.5, copies 0.5), the event thread 2.4, `deltas` 1.1,
`all_reduce` 1.1, `disk` 1.1 and `coding` 0.6. About 43% of the event thread's samples are reconciliations, ticks and heartbeats.

1. **Measure on separate machines first.** The benchmark understates the cost of a wake-up, so it probably understates the gain.
2. **70 MB/s with 55% stolen needs a GIL that the pool's control does not hold.** The event thread and the stand-in for 200 workers had 77% of the GIL's samples. An estimated 55 hand-offs
   for each chunk remain, and removing about a third of them gained little. So either the pool's reports and reconciliations get cheaper, or they or the all-reduce move to
   another process.
3. Below that: a chunk's append releases the GIL seven times (`write_frame` opens the file twice), and `_write_chunk` and `sync_chunks` each hash it again.
   Zstandard is no kernel, so jobs cannot share a batch; a Huffman coder of our own would allow that, and save an estimated 0.7 s a step of searching.
4. A writer sends one frame for each batch, so a pool of one host gets its deltas at 175 kB for each wait for the GIL. It could queue as much as the socket last took.
5. A relay still copies on the event thread.
