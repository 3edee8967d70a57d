# Getting weights to 200 workers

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
