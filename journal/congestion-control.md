# Congestion control between labs

## Problem

Since [relays](relays.md), two members without an address put every link of the mesh on CUBIC. That choice came from links without delay, where BBR
starved flows. At 100 ms and 100 Mbit/s it left 0.73 and 0.63 of the goodput at 0.1% of loss, and 0.19 and 0.15 at 1%. A mesh with open ports, on BBR, lost nothing.

All figures below are from 4 cores of a shared machine, on which equal controls took 2.0 to 2.6 s a step. So differences under 0.2 are noise, and shares above 1 are too.

## The algorithm

Each connection now selects by its own least round trip: BBR from 5 ms, and otherwise CUBIC. The 5 ms is a judgement between the
starved flows at 0.03 and 2 ms and the good ones at 18 ms; no path in between was measured.

| `benchmarks.cliffs` | Before | Now |
|---|---|---|
| `loss-0.1` | 0.73, 0.63 | 1.12 |
| `loss-1` | 0.19, 0.15 | 1.19 |

The earlier runs were on another occasion, and had one relayed link, which is now punched.

## Streams, where only CUBIC is allowed

Four labs, 100 ms apart at 100 Mbit/s. The seconds are those of a step without loss, and then at 0.1%.

| Bulk streams | `loss-0.1-cubic`: 4 layers, so a few large chunks on each link | 64 layers: many small chunks |
|---|---|---|
| 4 | 2.07, 2.64 | 3.05, 3.49 |
| Always 12 | 2.64, 2.65 | |
| **4, doubled while loss limits the link** | 2.19, 2.48 and 2.59, 2.69: shares of 0.88 and 0.96 | 2.86, 2.58, with 8 or 16 streams |

**Wrong guess:** that more streams would help the first case. A chunk takes one stream, and that case waits for single chunks of about 0.7 MB. Only splitting
a payload over streams would shorten it, which was not built, since a full-size model has dozens of chunks on each link.

Replacing a link by one with more streams was rejected: a punched link would have lost its standby. Opening many streams at once costs every mesh their handshakes.

## A relay's own chunks

In the run with 12 relayed labs, the leader dropped three relays, mostly for the links between them. Such a flow crosses two links that circuits fill.
A circuit now pauses after every 32 KiB while payloads wait on most of the relay's own links.

Seven labs, five of them behind symmetric NATs, at 60 Mbit/s and 100 ms, in the order with, without, without, with:

| | Seconds a step | Verdicts of no delivery |
|---|---|---|
| Without the pause | 8.4, 9.3 | 0, 0 |
| With it | 7.4, 7.6 | 2, 0 |

So it shortens steps, and does not by itself keep the leader from taking a busy link for a lost one.

## On a saturated link

[Sixteen labs at 200 Mbit/s](hole-punching.md#on-separate-machines) contradict the choice above. A peer's sixty BBR flows overran the queue of its own link: two sampled
connections had repeated 17 and 20% of their bytes, and a peer sent 785 MB a step instead of 690.

| Rule | Sixteen labs without loss, s a step | `loss-0.1` | `loss-1` |
|---|---|---|---|
| **BBR on every long path** | 30.5 | 1.12 | 1.19, 1.25, 1.16, 1.20 |
| CUBIC everywhere | 24.9 | 0.80, 0.78, 1.01, with added streams | 0.19 and 0.15, before added streams |
| CUBIC, and BBR after five ticks in which loss limits the link | Stopped: the one peer examined moved 14 of its 15 links within 70 s, and step 1 took 127 s | 0.56 | 1.06, after a slow control |
| The same after twenty ticks without a queue in between (commit 3cb5dafc) | 33.5: one peer had moved about half of its links after nine steps | 0.51 | 0.43 |

Each figure is one run. **Wrong guess:** that a shrunken window on a path without a queue shows random loss. A congested queue drains for seconds after its flows have backed off together.
Choosing for each link gave the worst result, probably because the BBR flows then starve the CUBIC ones on the same uplink; that was not isolated.

BBR stays, since it costs a fifth on a saturated link, and CUBIC up to four fifths on a lossy one.

## Pacing

`python -m benchmarks.exchange` reproduces this with real transports and no training: 16 labs at 100 Mbit/s and 100 ms, behind queues of 30 ms. **The count of sixty flows
above was wrong:** such a peer has one bulk stream for each link, so fewer streams were no option.

The first trials had one run each, only the uplinks limited, and a switch that dropped packets whenever it had waited for a core:

| Mechanism | Repeated | Step / limit | CPU time |
|---|---|---|---|
| None | 18 to 19% | 1.6, 1.9 | 1 |
| A token bucket in user space, which serves the oldest step first (commit 39de77ed) | 8.6% | 1.37 | 2.1 |
| That at a fixed, correct rate; and with 16 KiB of unsent bytes in each socket | 9.6%; 5.9% | 1.84; not comparable | |
| `SO_MAX_PACING_RATE` at a fixed fifteenth of the link | 0.2% | 1.04 | |

**Wrong guess:** that admitting bytes at the link's rate would send them at that rate. A flow that waits for its window collects admitted bytes, and sends them in a burst.
The kernel's pacing covers repeated segments and a relay's circuits too, and needs no change of the writers. It cannot prefer one link's older step to another's; each link's queue still does.

| Estimate after two lossy samples of 0.25 s | Result |
|---|---|
| The highest recent delivery rate | Bursts of acknowledgements made it 5 to 19% too high, and 6 to 9% were repeated |
| The median of five | Loss from other causes lowered it step by step, to 55% of the link, and all labs waited for that one |
| **The upper quartile of 24, or the lower of the last two** | Within 6% of the link in the traced lab |

A first limit needs three lossy samples: after one, a lab had limited itself to a quarter of its link during slow start.

The final rule, over six steps with their start-up. The runs with both directions limited alternated, on 4 cores of a machine whose load was 60 to 100.

| | Step / limit, both directions limited | Repeated | Only the uplinks, one run at a load of 30 |
|---|---|---|---|
| BBR | 1.51, 1.55, 1.66 | 13, 17, 17% | 1.53 |
| **Paced BBR** | 1.45, 1.18, 1.13 | 4.6, 3.4, 3.4% | 1.10 |
| CUBIC | 1.24 | 2.2% | 1.18 |

The slow paced run sent only 78 Mbit/s. It was not traced; a pause of the machine or one lab's low estimate would both do that.

With `--upload-mbit 50`, a lab's interface sent 49.7 Mbit/s. Plans need no knowledge of that limit, since the probes measure a paced link like any other.
In the eight labs of `cliffs`, one with `upload_mbit = 3` sent at most 2.97 Mbit/s in any 5 s. It had no chunks, and no shards after step 1, and the run equalled the reference.

| `benchmarks.cliffs` | Share |
|---|---|
| `loss-0.1`, `loss-1` | 1.01, 1.07 |
| `nat` | 0.79, 0.89 and 0.96, at loads of 40 to 120. Alternately, its steps took 4.62 and 5.29 s without the pacing, and 4.60 and 5.37 s with it |

## Splitting payloads: no gain

Commit 71c6b48e splits each payload of a lossy link into parts of 32 KiB, which all streams share. `loss-0.1-cubic`, one run each, on a machine with a load of about 40:

| Variant | Share |
|---|---|
| No splitting | 0.75; and 0.61 and 0.66 in two runs whose condition for splitting never held |
| Splitting once loss limits any stream, with 16 KiB of unsent bytes in each socket | 0.78 |
| Also more streams once it limits a quarter of them | 0.64 |

So **the guess that single chunks limit this case is not confirmed,** and the code was removed. Even in the last run only three of the six links got more streams: `is_limited_by_loss` requires a
round trip within 1.2 times the least one, which a loaded machine may prevent. That was not isolated. The target of 0.9 is still missed.
