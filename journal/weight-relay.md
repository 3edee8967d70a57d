# Getting weights to 200 workers

**Superseded** by the relay trees of [the pool](../docs/internals/pool.md#weights) and by [weight-deltas.md](weight-deltas.md). The swarm is gone.

**Problem.** The peer may send 1.5 copies of the weights a step. Every step, 5% of the workers run at
a tenth of their speed, and nobody knows which.

| Option | Outcome |
|---|---|
| Static relay trees | Not built. At depth 8, a third of the workers have a slow ancestor in each tree. |
| Requests that wait at a fixed upstream worker | Not built. It needs no announcements, but a slow source holds the first chunk that it is asked for. |
| A swarm: request only what a neighbor has announced | Chosen. A slow worker gets chunks late, so it is rarely a source, and nothing has to detect it. |

On 200 real workers (30M, 1/8 core each), the peer sent 69.5 MB a step without faults for 60 MB of
weights, all other messages and TCP included. With 50 workers under `standard` faults it sent 63 to
77 MB.

The danger in a last resort is that everybody uses it at once: when a seeded worker dies, 199 others
miss the same chunk. Workers therefore only report stalled chunks, and the peer sends each to one of
them at a time.

## What relaying costs

A profile of 40 workers, on a loaded host, gave 60% of their CPU time to the engine. The rest was
nearly all transfer: about 185 MB in and out for each worker and step, at 0.4 GB/s. Within the event
thread, the kernel had 35%, Python 25%, libcrypto 20%, libc 10% and BLAKE3 2%, with no single hot
spot, so nothing was rewritten. It is the reason why small pools behind a fast link stay direct.

Not tried: letting idle workers do most of the relaying. By the same figures, the 72 idle workers of
the `pool` scenario would need 4.4 s for it, which is longer than the forward pass.

## A slow seed

A window of ten unconfirmed seeds suits separate machines, and a timeout of 0.25 s cut the peer's
fault-free traffic from 80 to 75 MB. Together they were a mistake at 1/8 core: under `standard`
faults, workers waited 2.4 s for weights instead of 1.5 s, and in another run 4 to 6 s. The likely
cause is that a slow receiver now confirmed its chunk in time, and was then its only source. With a
window of four for CPU-limited pools, a timeout of 0.1 s, and a new seed as soon as the probe exposes
the receiver, the wait was 1.3 to 2.4 s and the peer sent 74 MB. The three changes were measured
only together.

## Idle workers as the relays

A computing worker in `pool` uses 1.5 CPU-seconds a step: 1.04 in the engine, and 0.46 elsewhere, of which
serving about 45 chunks and announcing them is 0.11. So two busy workers were made to announce only
periodically, and idle holders were asked first (2ea5fc1, removed by 20b5ee1). Two pools of 100 workers and 64
sequences ran at the same time under `standard`, for five steps: 5,159 tokens/s without the rule, and 5,131
with it. A computing worker's CPU time did not change either.

CUBIC in place of BBR left the event thread's share as it was (34% of the compute thread's time, against 35%).

The engine is slower here for another reason: a shard takes 0.70 CPU-seconds without a quota, and 0.88 to 1.17
in bursts of 12.5 ms on an idle machine. Pinning the process, or bursts of 50 ms, changed nothing.

## Weights that exceed the cap

**Problem.** A worker that evicts weights did not relay them. With 40 workers, 26 sequences and 60 MB of
weights under a 250 MiB cap, the peer sent 3,223 MB a step, which filled its link.

The options ran in the simulator, on a miniature of the 355M model: 84 chunks, a budget of 201 of 682 MiB,
30 s a shard, 600 Mbit/s for workers and 1 Gbit/s for the peer. Its chunks are eight times too large, which
overstates every hop. Cells give the peer's copies and the time of two or three steps of one seed, under
`standard` faults. Columns are workers / shards. Commit 00743ec has options 1 to 4 behind environment
variables, and 265f8c5 removed them.

| Option | 30 / 20, no faults | 60 / 40 | 200 / 128 | 200 / 200 |
|---|---|---|---|---|
| For comparison: the weights fit | 1.0; 38 s | 1.0-1.1; 39-41 s | | 1.0-2.4; 48-119 s |
| Before: read from the peer | | 88-93; 517-535 s | | |
| 1. Relay the window, and seed on demand | 4.3-4.8; 44 s | 5.7-6.6; 50-54 s | 8.5-14.5; 61-101 s | |
| 2. A tracker: refer persistent demand to any holder | 3.4-3.9; 55-57 s | | | |
| 3. The tracker, and slices on idle workers | 1.1-1.2; 58-66 s | | | |
| 4. Option 1, and idle workers' slices for late attempts only | 3.9-4.2; 40 s | 4.3-4.4; 41-54 s | 5.7-7.2; 47-57 s | 6.9-29.6; 64-207 s |
| 5. Option 4, and small slices on computing workers: **chosen** | | 4.5-4.9; 44-57 s | 5.6-6.8; 57-79 s | 5.8; 101 s (one step) |

**The tracker** reached one copy, and was the expected winner. But steps took half as long again. The likely
causes are that a referral waits until relaying has had its chance, and that a holder's clients all request
the same chunks in the same order, whereas the peer sends each chunk once. One or two requests for each
neighbor, a shorter request timeout, and immediate referrals for rare chunks all left steps at 56 s or more.
Using the tracker for late attempts only gave 2.0 to 2.3 copies in 44 s at 30 / 20 with faults, but 88 to 90 s
at 40 / 40, against 45 to 56 s for option 4. It also needs every worker's resident chunks on the peer.

**Option 4 collapsed without spares.** At 200 / 200, retries took nearly all seeds, and the other attempts stood at
a quarter of their work for 50 s. The longer step had more deaths, each of which added a retry. Small slices
cut that step from 29.6 copies and 207 s to 5.8 and 101 s. They shorten the window, which has a cost: 40 / 40
went from 5.4-6.1 copies and 52-63 s to 2.9-3.8 and 56-65 s. So they are used only when few workers are idle.
With 20 workers and 60 shards they cut 16-25 copies to about 7, from 112 originally.

| Also tried | Outcome |
|---|---|
| Two requests for each neighbor instead of five | No clear difference: 3.9-4.9 copies and 44-53 s against 3.5-4.9 and 45-52 s. Dropped. |
| Workers that have finished load slices too | 5.5-7.5 copies against 4.4-5.9 at 40 / 40. Dropped. |
| 1 or 2 s instead of 0.1 s before a chunk is seeded again | 3.6 or 3.1 copies against 4.3 at 60 / 40, but one of two steps took 43 or 48 s instead of 41 s. Kept at 0.1 s. |
| Leaving the holders out of the neighbor graph | 7.7 copies and 61 s in the second step at 30 / 20. Dropped. |

The floor for option 5 is about 2.3 copies: one forward, 0.7 backward, and 0.65 for idle workers' slices. The rest
are chunks seeded again while they were still spreading. A pool's first step has no timing estimates, and took
9.9 copies and 85 s at 200 / 128.

Real processes, 40 workers of 1/8 core and 26 sequences. Every checksum equalled the reference run's.

| Faults | Host | Before: MB a step; step times | After |
|---|---|---|---|
| None | Busy; option 4 | 3,223; 28.5-36.0 s | 198; 15.0-15.9 s |
| `standard` | Busy; option 4 | 3,236; 27.7-29.5 s | 204; 15.2-19.7 s |
| `standard` | Reserved | 3,687; 30.6-35.4 s | 227; 17.2-17.5 s |
| `standard`, another seed | Reserved | 3,798; 34.4-35.7 s | Cut off by the time limit |

That is fewer than three alternations, so the times are indicative. 200 workers with 128 sequences took 313 MB and
18.0 to 21.2 s a step, with 17 kills and 30 slowdowns. 40 workers with 40 sequences took 230 MB and 30 to 34 s on a
busy host.

Not tried: assistants and preemption in these pools, and seeding first the chunks that most workers demand.
