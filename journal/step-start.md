# The start of a step

## Problem

In `hosts` the cores were 38% idle for the first 3 s. On real machines the peer's preview took 2.3 to 3.9 s on two threads,
one thread needed 1.5 s or more for the deltas, and the link needs only 1.6 s. In half of all steps one of 15 aggregators
is slow or killed early. That stalls its host, and its stripe on 4 to 15 hosts.

The local figures are from one 32-core machine that other work kept at a load of 18 to 90. The peer's threads waited for a
core about as long as they ran, so **no local wall time showed a gain**: the embedding and the first block reached the workers
after 0.4 to 1.0 s before, and 0.5 to 1.5 s in the variants with more threads. On real machines, after only the first
row below, and beside changes of the scheduler, forward passes reached full rate after about 1.3 s (one run).

## The peer

| Change | By itself |
|---|---|
| Three threads for the preview and three for deltas, instead of two and one. The inputs are hashed in a second pass | `peer_passes`, two runs: 1.5 and 1.8 s on two threads, 0.85 and 0.9 on four. The hashes are about half of that |
| The last chunk no longer waits for the second pass. The pool's sums do | At load 35 the last chunk was published after 2.9 to 3.6 s, and the pass ended after 3.9 to 4.4 s |

Held sums are dropped with their assignment. A gradient out of range is not reported while the weights are unverified,
because a flipped bit may be its cause; the shards are assigned again.

Not built:

- **A pass without any hashing.** The weights would be computed twice, and a third hash would have to tie the two together.
  Without pacing it also queues 700 MB before the encoders.
- **Sending an attempt its own rows of the embedding.** The embedding's delta is about 29 MB, or 0.23 s of the link.
  The rows of 128 attempts are up to 256 MB. Only the lab's union of rows would be smaller, which needs digests below
  a chunk, for at most 0.15 s. It cannot leave earlier either, since its gradient is the last to arrive.

## A change of aggregator

| Fault | Cause | Change |
|---|---|---|
| A slow aggregator kept the role for 1 s | Two reports, 0.5 s apart, and then a timer | It reports at once and every 0.1 s while it fetches, and an unfit server causes a reconciliation. The simulated test allows 0.6 s |
| Floods of digest warnings, and whole chunks | The successor's bases are in the old segment, whose owner had already updated some | If the delta gives another digest, the base itself is tried. A foreign base is no evidence of a fault |
| Every attempt of that host hashed all weights | Only a single segment could be verified on another's behalf | The name covers the segment of each chunk |
| A host and its stripe waited 5 s (real machines) | In the simulator: the killed aggregator's new process got the role, without bases | Workers that have held all weights come first. The host received 1.7 and 2.7 times a step's deltas before, and under 1.6 now |
| A relay that changed stripes had no deltas | 44 MB held most of one stripe | An aggregator keeps all deltas, in memory that was for checkpoints and sums |
| The role returned after four steps | An idle worker is not measured, and its estimate decays slowly | It returns in the next step, which measures it |

The successor writes a segment of its own. Page faults add 1.2 ms to the 0.85 ms of decoding and hashing a chunk, so the
embedding and first block take 0.25 s. `MADV_POPULATE_WRITE` gained nothing, and `pwrite` 0.5 ms, of which a later read lost
half. Continuing in the old segment would avoid the faults, but a slow owner may still be writing it.

One run with real processes, at a load of 45, logged no digest warning. It had one kill. With an
aggregator slowed tenfold, the first weights came after 2.2 s, against 1.0 to 1.5 s in the steps around it.

What remains: each reader of a new segment spends 0.25 s on page faults, and a worker that stands in has no deltas for
the chunks that it had mapped, so a host that lags behind it gets those whole.
