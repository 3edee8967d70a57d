# One plan a step, from separate capacities

slow-episodes.md has later changes to the estimates. This supersedes the link estimate and the subsets of wan-traffic.md, lab-rates.md and cold-labs.md, and the planner section of relays.md.
docs/internals/plans.md describes the result.

## Problem

On four real labs at 200 Mbit/s, with 1 Gbit/s to their pools, commit 123f9b9 estimated links at up to 1,000. Step 2 had 16 plans, one
of which gave a peer all 778 chunks, and that healthy lab was dropped after 68 s. There were four causes:

- One rate stood for both directions, and included the pool's traffic if a guess said that both shared a link.
- An unmeasured link counted as unlimited.
- The next plan was solved again five times a second.
- A link timed out by elapsed time, although it was delivering. Relayed bytes were not counted at all.

## Roofline

A contributor uploads at least one sum S, and downloads one gradient F. With n equal labs, each link carries (S + F)(n - 1) / n in each
direction, so no plan beats the time to the first sum plus that transfer. In the model below (S = F, 17.5 s at 200 Mbit/s, first sum after
8 s) that is 34 s for 4 labs and 41 s for 16. The planner's steps take 33.5 and 45.7 s. The model has only 48 chunks, or 3 an owner at 16 labs.

## Results in the model

`tests/support/lab_model.py` with `has_shared_links`: real mesh nodes, the 355M model's times, and max-min fair flows. Old is the parent of
f34aac0. Each has three seeds of 8 steps, or one of 4 with 16 labs. The last two changes under "What failed" came after these runs.

| Mbit/s | Step 1, s: old, new | Later steps, s: old, new | Plans a step: old, new | Steps of a lab without shards: old, new |
|---|---|---|---|---|
| 4 x 1,000 | 26 to 31, the same | 22.9 to 23.3, the same | 1.1, 1 | 0, 0 |
| 4 x 200 | 38 to 40, the same | 33.3 to 33.6, the same | 1.1, 1 | 0, 0 |
| 16 x 200 | 52, 52 | 45.7, 45.7 | 1.3, 1 | 0, 0 |
| 1,000, 500, 200, 200 | 38 to 39, 32 to 33 | 33.8 to 35.1, **27.2 to 27.4** | 1.3 to 1.6, 1 | 11 to 14, 0 |
| 16 labs of 100 to 1,000 | 74, 36 | 50.4, **31.2** | 5.3, 1.3 | 24, 8 (the two at 100) |
| 3 x 1,000, and 50 | 108 to 109, **30 to 36** | 26.7 to 27.4, the same | 1.3, 1 | 7, 8 |
| 2 relays of 1,000 for 6 x 200 | 43 to 44, 33 to 34 | 43.1 to 51.6, **27.8 to 28.0** | 2.1 to 5.0, 1 | 11 to 28, 0 |
| 4 relays of 1,000 for 12 x 200 | 52, 35 | 37.2, **28.9** | 7.3, 1 | 0, 0 |
| 2 relays for 6, all 500 | 50 to 51, 44 to 46 | 43.7 to 47.1, 39.3 to 40.5 | 4.0 to 4.6, 1 | 7 to 16, 0 |
| 3 x 500, and 150 up | 45 to 46, 35 to 36 | 26.9 to 27.6, *28.7 to 29.1* | 1.3, 1 | 7, 1 |
| 3 x 200, and 100 | 61 to 62, 48 to 49 | 38.5 to 39.6, *43.5 to 44.0* | 2.0, 1 | 7, 0 |

**The last two rows are slower,** by 5% and 12%. The old planner dropped the slow lab. The new one keeps a lab unless it predicts a gain of 10%.
The model has no LAN, so it cannot show the first cause. Estimates were within 5% before step 1, except where the other labs cannot fill a link:
a single 1,000 among 500, 200 and 200 reached 800, and relayed labs on equal links measured 143 of 500 until their own probe.

## Results with real processes

`python -m benchmarks.wan_local --quick --seed N`: four labs of one host, in three rounds that alternate with commit 123f9b9. The machine's
load was 78 to 127 on 32 cores. All checksums are equal. The ratios include streaming, coding and every other change since that commit.

| Mbit/s | 123f9b9, s | New, s | Ratio | Plans a step: old, new | Steps with a dropped lab: old, new | `plan`, s |
|---|---|---|---|---|---|---|
| 200 | 8.15, 9.93, 9.40 | 4.58, 4.48, 4.50 | 1.78, 2.22, 2.09 | 1 to 9, 1 | 9 of 15, 0 | 4.89, 4.73, 4.76 |
| 1,000 | 4.69, 4.56, 5.23 | 3.26, 3.73, 3.38 | 1.44, 1.22, 1.55 | 1 to 4, 1 | 4 of 15, 0 | 3.37, 3.29, 3.44 |

An earlier round, which still probed every lab, had 1.32 and 1.21. `plan` is within 20% of 28 of the 30 single steps.

Links of 200 measured 171 to 217, and one lab in one run had no estimate. Links of 1,000 measured 799 to 1,009, except for 608 and 637 on the
slowest peer's uplink. LANs of 1,000 measured 461 to 1,066, and lowest on that peer, so **the LAN misses the goal of 20%.**

Single runs during the work:

| Part | Result |
|---|---|
| `direct`, with only the planner exchanged | 4.79 s before and 4.62 s after. Up to 3 plans and two steps without a lab before; one plan and all labs after |
| `relayed` | 3.71 s. The relay owned all chunks from step 3, and every lab computed |
| `uneven`, with three hosts | The lab of 100 Mbit/s measured 97 to 98, and lagged from step 3. The one of 500 had no estimate |
| `slow-peer`, before TLS left the event thread | The peer with a quarter of the CPU delivered after 6.5 s, and the others after 3. It then lost its shards, and kept 9 of 65 chunks |
| `restart` | The lab computed a full share after two idle steps |

## What failed

| Attempt | Result |
|---|---|
| A backlog counts unless its other end is full | In the first probe the senders measured first, which explained every downlink's backlog. A probe's first sample now always counts |
| A link that is full by its own estimate keeps sampling | A wrong 143 confirmed itself, and a healthy 200 drifted to 153 beside a slow lab |
| Samples without backlog count from 0.9 of the estimate, so that noise has both signs | 143 drifted to 114 in six steps. Such a sample now repeats the estimate |
| The LAN as the peak of the pool's traffic | 163 to 223 of 1,000: that is the pool's pace. It moved 32 of 65 chunks to the slowest peer. A LAN sample now needs a backlog |
| WAN samples during the pool's traffic | Throttled peers measured 42 and 161 of 1,000 |
| A pool's first sum precedes its last by a constant | A lab with few shards seemed to upload before its forward pass: 32.2 s instead of 28.7 with the uplink of 150 |
| A probe of every lab in turn | 62 MB a step instead of 34 in the first steps of `wan-local`. The fastest labs now get none |
| Shares by a pool's first timing | Four equal pools got 10, 5, 5 and 4 shards in step 3 |

## What was kept against the design

- **A pool's probe,** the share that nobody waits for. A pool without work has no other way to show that it has recovered, and lab-estimate.md
  measured expiry instead: 26.1 s a step against 22.9. Links no longer use it.
- **The overrun.** CPU time shows no slow corpus, hung pool or slow forwarding by the peer.
- **A stall of 6 s instead of 10,** since existing tests bound the wait. It compares with the plan's pace and not with the link's estimate,
  which follows a failing link down within 5 s.

The simulator's seed 1031 found an older fault: with two open steps, the receipts of a discarded parent's gradient made a dead link look complete.

## Later corrections

| Fault | Cause | Change |
|---|---|---|
| A single fast lab stayed at 200 of 1,000 | While all labs exchange data, each of its flows has a third of a slow link, so no passive sample can tell it from the others | Every lab gets one probe of its own, but only while the links are idle anyway, or after 10 minutes |
| A restarted lab with new workers made one step take 49 s instead of 24 | The leader restored its throughput as soon as it had cores | It waits for the pool's `has_weights`. Until then the lab gets a share that nobody awaits |
| Equal links of 200 measured 164 to 246 in `wan-local`, and got 14 to 20 of 65 chunks | An owner's bytes grow slowly with its share, so a small difference in rates moves many chunks | Links within 1.5 times the median count as equal. So a link that is really a third slower sets the pace |
| Four equal real labs at 125 MB/s owned 0 to 578 of 778 chunks | The first probe gave no estimate. Later samples read 32 to 80 MB/s beside the pools' traffic, while a lab without any counted as the fastest. Only labs with an estimate were charged for their total traffic | An estimate is at least the best 3 s of 3 minutes. An unmeasured link counts as the median, and equal peaks have equal costs |
| LANs of 1,000 measured 761 to 768 beside a WAN of 200, and down to 292 on slow peers | The WAN shares the interface. A busy peer only lowers a sample | Members' bytes count too, and the highest of five steps replaces the median |
| A lab that began a step late, after a slow optimizer pass, had its shards repeated as it finished them | Its time ran from the first lab's start | It runs from the lab's own start |

## What remains

- An assignment is still one range, so a dead lab's shards cost their helpers a second sum.
- S is taken as 1.2 F. By `plan`'s formula it is 1.1 to 1.5 F.
- A link that carries four gradients in about a second is never measured. Standalone relays are not measured.
