# The peer's threads queue for the GIL

**Superseded in part:** payloads now move without the GIL ([peer-data-path.md](peer-data-path.md)).

## Problem

On [four real labs](four-labs.md), the slowest peer received its pool's sum 12 to 34 s after the last attempt, and weights reached the hosts late.
Each second's traffic, CPU times and events side by side showed one cause for both. During each evaluation, about 7 s a step, a peer moved 0 to 30 MB/s,
sent no weights and handled no report for seconds, although three of its eight cores were idle.

Python releases the GIL for every system call and every TLS record. Alone, a thread takes it back at once. Once several threads wait, each release costs
a wake-up, and these virtual machines complete about 6,000 a second. The link's rate alone needs 7,600 records a second, and each report took three releases.
A turn of the event loop then lasts a second or more, and a weight chunk passes through four turns.

## Options

A throwaway rig ran a real `Transport` on five cores. 275 links offered it 500 reports and 100 MB a second. The event thread ran Python for a quarter of the time.
Four threads orthogonalized matrices, and six made calls of 0.2 ms, like the evaluation and the delta coder. Zen 3 at a load of 50 to 80; each figure is one run of 4 s.

| Variant | Median latency of a report, ms | MB/s |
|---|---|---|
| Without job threads | 0 | 100 |
| With them, at a switch interval of 0.5 ms | 448, 516, 410, 361 | 21, 26, 30, 31 |
| Only the four with long calls | 0 | 99 |
| Three with short calls instead of six | 74, 39, 97, 7 | 70, 93, 71, 99 |
| A switch interval of 2 ms, or 5 ms | 366, 608 | 30, 17 |
| A scheduler slice of 0.1 ms for the event thread | 395 | 32 |
| A core of their own for the event and bulk threads | 251 | 38 |
| `SCHED_BATCH` for job threads, and 2 ms. Their rate halves | 110 | 44 |
| `SSL_read` keeps the GIL; 2 ms | 400, 405 | 71, 73 |
| `recv`, and `SSL_write` and `send` for small messages, keep it too; 0.5 ms | 376, 432 | 66, 68 |
| **The same with 2 ms** | 26, 16 | 99, 97 |

Neither half suffices. As built, and at a lower load, 0.5 ms gave 129 and 87 ms, 2 ms gave 4 and 3, and 5 ms gave 3 and 1. The job threads' rates did not differ beyond the noise.
5 ms was not chosen since it slowed the evaluation ([muon.md](muon.md)). `benchmarks.transport` took 1.85 CPU-seconds a GB against 1.80, in one run each.

**The price** is a private pointer of CPython, which [bulk-threads.md](bulk-threads.md) had rejected. It is used only if the fields around it are the known ones.
Otherwise, and with a statically linked OpenSSL, `ssl` does the work as before. It also handles every handshake and error.
A process with spill files releases the GIL where it touches a payload, since that may wait for the disk.

**Wrong guesses.** That throttled aggregators were the main cause. That threads stacked on one core were: pinning gained little.
That a shorter switch interval helps the event thread: at 0.1 ms its reports waited 2.7 s.

## Sending

With those changes and the ones below, a real pool's sum ended 0.8 to 2.3 s after its last attempt in seven of eight steps, and 6 s after it in the other.
But its weights left at 35 MB/s and needed 5 s, with empty sockets. Each delta took two releases, and a thread got the GIL back about 400 times a second.
So encrypting and sending a payload keep it too. The rig then also sent up to 130 MB/s, on eight cores of a quiet machine, with seven long and four short job threads. Three runs each:

| Variant | MB/s out | MB/s in | A short job thread's calls a second |
|---|---|---|---|
| Payloads release the GIL | 52, 82, 53 | 88, 100, 96 | 240, 320, 270 |
| **They keep it** | 121, 129, 124 | 97, 100, 97 | 200, 250, 180 |
| Also a switch interval of 1 ms | 117, 47, 50 | 93, 46, 69 | 280, 240, 250 |
| Also a slice of 0.1 ms for all but the long threads | 106, 128, 127 | 96, 99, 99 | 170, 230, 170 |
| Also a core for each long thread | 131, 121, 71 | 101, 95, 71 | 230, 230, 200 |
| Also three cores only for the other threads, each pinned | 128, 124, 136 | 98, 99, 105 | 270, 280, 380 |

The job threads pay for it: at these rates the GIL is held for an estimated 85% of the time. The last row would take three of eight cores from Muon, and collide on a shared machine.
**Not built:** a native loop that receives and decrypts, or encrypts and sends, in one release. It would free about 0.8 s of the GIL for each GB.

## Less work on the event thread

A real peer's event thread had 54% of the samples that held the GIL: 26% of those in reconciliations, 18% in the auditor and deliveries, and 15% in reading reports.

| Change | By itself |
|---|---|
| The terms of totals stay in arrays, and totals leave in batches of 20 ms | Removes 100,000 objects a step. `Auditor.handle_total` fell from 14% to 6% of a real event thread's samples |
| An attempt hears of acknowledged chunks in four batches | Those updates were 9,226 of 15,610 desired states in four simulated steps of 15 hosts |

## The order on the peer's link

A stripe had a window of two chunks at the peer. With round trips of 0.6 s, a late one delivered three chunks a second, for 12 s in one step, while the newer step took the link.
Two steps that share a link also end together, and then leave it idle together.

The peer now requests all sums of the older step at once, and none of the newer while the older has a backlog. In a simulated pool that its peer's link limits,
none of the newer step's 35 chunks arrived before the older step's last, against 16. The simulator has no slow event thread, so it cannot show the window's gain.

## Serial job threads

On real peers a wait for the GIL then took about 2.4 ms, so one thread made about 400 calls that release it a second. The all-reduce's one coding thread released it eight times a chunk.
A peer with a backlog of sums sent 25 to 30 MB/s, with one chunk in each socket. A sum now takes one call of the compressor, for 0.5 to 1.5% more bytes. Coding has two threads, and merges and checks have four.
Neither change was timed by itself: the machines of that comparison were Zen 3, whose hosts set the pace.
