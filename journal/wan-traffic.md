# Fewer bytes on a peer's link, and BBR

## Problem

`wan` took 14.7 s a step, 1.73 times faster than a lower bound for gloo, and the target is 2. Interface
counters of that run show three phases on a 400 Mbit/s link: 5.2 s of weights out, 1 s of silence, and
7.2 s in which the link is full inwards with three gradients (pool sum, scatter, gather) but only
half full outwards. The owner's rounding was already in use (gradient-quantum.md measures it against an
exact all-gather).

## Compressing the weights

**Superseded** by [weight-deltas.md](weight-deltas.md).

| bf16 values with a normal distribution, one Zen 5 core | Bits a value | Encode, decode of 1 MiB |
|---|---|---|
| Odd bytes (sign and 7 exponent bits), zlib with Huffman codes only | **10.7** | 4.1, 1.9 ms |
| The 8 exponent bits as the coded byte | 10.6 | 5.1, 2.1 ms |

The compressor manages 2 Gbit/s, which would limit a faster link. So only seeds that are waiting for the
window are compressed, and one that is due goes out in whichever form is ready. Differences from the previous
step's weights should be smaller still, but a worker frees those for its sums. They were not tried.

## Owners that do not compute

**Superseded in part:** [lab-rates.md](lab-rates.md) leaves a pool out only while the others have spare cores.

If all 16 peers compute and own, each receives 2.9 gradients. 128 shards need only the 9 largest pools. If
the other 7 peers own the chunks, no link carries over 2.05. `mesh/link_balance.py` predicts the step for each
subset of the largest pools, with 15% of their workers as spares, and balances both directions of every link.

## First run: the variants in turn

200 workers, four on each 4-core machine, and 4-core peers, all 40 ms apart, under BBR and the standard faults.
Commit 60f97f9, patched to switch both changes by step number. Every step had the reference's checksum.

| Variant | Steps, s | A pool's first sum, median, s |
|---|---|---|
| Neither | 14.8, 14.7, 15.1 | 6.6, 5.9, 5.9 |
| Compression | 14.9, 17.2, 14.6 | 4.8, 4.8, 4.7 |
| Choice of contributors | 17.0, 15.5, 14.5 | 6.0, 5.7, 5.9 |
| Both | 17.8, 13.9, 14.3 | 4.9, 4.7, 4.6 |

Compression gained 1.1 s up to the first sum, and the step gained nothing. **Wrong guess:** the simulator
measures link rates within 4%, and I had assumed the same of real links. Equal links differed by up to 20% from
their median, which the balance turned into 9 to 37 chunks an owner. The largest owners finished 2 to 6 s
after the last sum had been sent, and the others within a second. Pools measured 3.4 to 7 s a shard, so the
planner left pools out in only two of its six steps. Rates within a factor of 1.3 of the median, and shard times
within 1.5, now count as the median.

## Second run

Commit 7e87dda, with 3-core peers and workers of 235 GFLOP/s. One run each, equal to the reference at every step.
The earlier code was not run beside it, so the first run's "neither" row is the nearest comparison.

| Run | Steps 1 and 2, s | Later steps, s |
|---|---|---|
| `wan` | 40.1, 30.7 | 15.7, 13.2, 12.9, **19.6** (a peer killed), 12.6, 11.3, **18.5** (two peers cut off), 15.5, 14.1, 13.8 |
| Uneven labs | 93.9, 66.7 | 33.7, 21.3, 30.0; stopped in step 6 |

With 9 or 10 contributors and a measured gradient, `wan` took 11.3 to 13.2 s, against 14.7 to 15.1 s for
"neither". While two large pools were away, all 14 others had to compute, and it took 13.8 to 15.5 s. The
busiest peer received 293 MB a step and sent 452, against 359 and 535. Owners now finished within 0.5 s of the last
sum. **The target is still missed:** the eight steps without a peer fault average 13.6 s, or 1.72 times gloo's bound,
which fell with the compression too. The pools now set the pace. A worker that shares its core with a tunnel needs
5 to 6.5 s for a shard, and the last pool finishes at 10.4 to 12.4 s. Step 2 takes 30 s where it took 17 s under
CUBIC. In the first run its pools were done by 16 s and its all-reduce only by 28 s; the cause was not found.

**Uneven labs did not improve**, and their median step is worse than the 22 s of the earlier code under CUBIC.

- Step 3 used only two pools, with three shards a worker, because it was planned with the size of an early, wide
  gradient and, presumably, high estimates for those two links.
- Steps 4 and 5 left out the 100 Mbit/s labs, but gave two 200 Mbit/s labs as many shards and chunks as faster ones.
  Their pools ended at 19 and 25 s, the others by 13 s. So their estimates were within 1.3 of the median, and removing
  the noise also removed a real difference. The peak throughput of the mesh's links is too poor a measure of a link. The time
  that a peer's weights take to leave it should be a better one; [it is](#uneven-links-on-one-machine).
- The run ended before step 8, where the earlier one had its 62.8 s gap, so it did not confirm that fix.

## Uneven links on one machine

The scenario has since been [rebuilt](wan-local.md). At 123f9b9, `python -m benchmarks.wan_local` is `wan` with 15M parameters, 32 sequences, a quarter of the workers at 0.15 cores each, and half
the rates: two peers at 50 Mbit/s, three at 100, three at 150 and eight at 200. It needs about 6 cores. It has tbf but no delay, no random loss and no
worker faults. It reproduced the problem at a quarter of the times: 3.4 s a step on equal links, and 6.5 s on uneven ones where `plan` said 3.3.

### Measures

One run of the old code logged every connection's counters five times a second. Each candidate is the peak over 10 steps, divided by the
true rate, and the range covers the 16 peers.

| Bytes counted | Window, s | Estimate / true rate |
|---|---|---|
| Written to members' sockets (the old measure) | 1.2 | 0.67 to 1.48 |
| Received from members | 1.0 | 0.35 to 1.30 |
| Written to all sockets, the pool's too | 1.0 | 1.01 to 2.19 |
| Received on all sockets | 1.0 | 0.89 to 1.35 |
| Acknowledged by members | 0.2 | 0.93 to 1.31 |
| Acknowledged by members | 1.0 | 0.68 to 1.05 |
| Acknowledged by workers: the time that the weights take | 1.0 | 0.99 to 1.05 |
| Acknowledged by all | 0.6 | 1.00 to 1.12 |
| **Acknowledged by all** | 1.0 | 0.99 to 1.08; 0.84 to 1.05 after step 1 |
| `TCP_INFO`'s delivery rate, one connection | | 89 or more: it samples the shaper's bursts |

The old measure erred in both directions. Socket buffers accept 4 MB at once, which raised the slow links, and the all-reduce does not fill a
fast contributor's link for a whole second, which lowered the fast ones. Counting the pool without the acknowledgements would have been worse.
Feedback from late sums and chunks was not built: it needs several bad steps, and cannot tell a slow link from a slow pool.

The weights alone were rejected, since a peer that only owns chunks sends none, and a lab's pool may be on its own network. So workers on the
peer's host never count, and the others only while the total stays below 1.3 times the fastest 0.2 s to members. A pool on a faster network has
only a unit test. With all workers on their peers' hosts, one run (with the rejected change below) had 0.70 to 1.04 of the true rates in step 8.

### Changes

One run each on uneven links, beside other load; medians of equal runs differ by up to 25%. Each row includes the previous ones, except as noted.

| Change | Step 2, s | Median, slowest later step, s |
|---|---|---|
| None | 12.1 | 7.5, 11.6 |
| Acknowledged bytes of all links | 12.4 | 4.6, 6.0 |
| Rates count as equal within 1.15, not 1.3, which had merged 150 with 200 Mbit/s | 15.9 | 4.5, 4.8 |
| The gradient's size is the median of five, and at first half the weights' | 6.1 | 4.1, 5.2 |
| **Rejected:** a link that has never been full reports what it has carried | 9.6 | 4.1, 5.3 |
| Instead, the leader assumes 0.5, 0.7 and 1.0 of the median for a joining peer | 4.9 | 4.7, 6.3 |

**Step 2** was planned with a gradient of 0 bytes, since none had been committed. Links then cost nothing, so 50 Mbit/s labs got shards, and on equal
links the two largest pools got none, because their first shards had measured slow. Step 3 was planned with step 1's gradient, which has 2.5 times
the usual size. That probably explains the step with two pools. Step 2's own gradient has 1.4 times the usual size.

In the 15.9 s step, a 50 Mbit/s peer had missed step 1, counted as the fastest, and got 9 of 55 chunks. Every restart of a slow peer would do
the same. The rejected change fixed that, but left a 150 Mbit/s peer at 69 for the whole run: it got no chunks, and so never sent more. The leader's
assumption ends by itself. No run has restarted a slow peer.

One step 2 on equal links had another cause. A single connection sent exactly 4 segments every 0.2 s for 10 s while both links were idle, and then
resumed at full speed. That fits BBR's reaction to a supposed policer, which holds a rate for 48 rounds after heavy loss, and it would explain why
step 2 on separate machines was slow only under BBR. **This is an inference.** Five runs that logged BBR's state did not repeat the stall, so the
remedy prepared for it, setting the socket's congestion control again, was never exercised and is not in the code.

### Old against new

Three runs each, old and new side by side and beside other load, with 16 steps after 2 of start-up. All ended with the reference's checksum. The old
code is the commit that added the scenario.

| Links | Code | Median step, s | Slowest step, s | Step 2, s | Step 1, s | Error of `plan` |
|---|---|---|---|---|---|---|
| Uneven | Old | 6.04, 6.32, 6.48 | 7.2, 9.2, 8.0 | 13.4, 14.8, 12.7 | 30, 25, 26 | -45, -49, -52% |
| Uneven | **New** | **4.75, 4.59, 4.14** | 6.3, 5.6, 4.8 | 4.9, 5.9, 5.3 | 24, 24, 34 | -17, -12, -6% |
| Equal | Old | 3.65, 3.50, 3.47 | 4.8, 5.4, 4.5 | 5.8, 5.0, 3.1 | 11, 11, 14 | -18, -14, -14% |
| Equal | New | 3.48, 3.37, 3.35 | 5.3, 5.5, 4.1 | 3.8, 3.7, 4.4 | 13, 14, 11 | +1, +4, +7% |

`plan` had counted compressed weights, but a pool does not compress for workers with under half a core. Correcting that raised its prediction
from 3.3 to about 3.9 s, and without that the new code's errors would be -20 to -31%. It changes nothing for `wan`, whose workers have whole cores. No constant was fitted.

The 50 Mbit/s peers got neither shards nor chunks after step 1, and their estimates stayed at 50 to 55 through step 18, so the old gap's fix holds with real sockets.

**A false bottleneck.** `test_simulated_step_time_follows_the_hardware` then failed: two peers on fast links took 2.6 s a step instead
of 1.4. A layer's sums happened to be queued at every tick, although the link sent each at once. So one peer reported the rate at which its
pool produced sums, a ninth of its link's, and was left out for ever. I first blamed short bursts, then short queues; neither rule alone
changed the result. A queue now counts as full only if it never drained between two ticks. The rule for bursts stays too: traffic to members
alone gives a rate only after four such ticks, because one 200 Mbit/s peer had stayed at 47 until step 8. Side by side on uneven links, once,
the median step was 4.19 s before and 4.33 s after, and the slowest 5.97 and 4.87 s. More of the fastest links now stay unmeasured.

**What remains.** Step 1 is planned before any measurement, and takes twice as long as on equal links.
On long, lossy paths acknowledgements come in jumps, and the estimate has not been measured there.

## BBR

`wan` had collapsed under BBR, and ran under CUBIC. The test host's kernel had no netem, so 16 machines, 40 ms apart
on 400 Mbit/s, each sent 20 MiB to each other over plain TCP, beside heartbeats on separate connections. The
limit is 6.3 s.

| Congestion control | Segment, bytes | Runs | Mean, slowest machine, s | Retransmitted | Longest heartbeat gap, s |
|---|---|---|---|---|---|
| BBR | 60,000 | 3 | 8.7, 13.2 | 12.6% | 5.3 |
| Reno | 60,000 | 1 | 7.1, 7.2 | 6.1% | 0.8 |
| CUBIC | 60,000 | 1 | 6.9, 7.1 | 5.5% | 1.6 |
| BBR | 16,384 | 1 | 7.0, 7.2 | 1.8% | 1.2 |
| **BBR** | **8,960** | 3 | 7.1, 7.4 | 0.4% | 1.1 |
| CUBIC | 8,960 | 1 | 7.2, 7.8 | 0.6% | 0.8 |

A path holds 33 of the large segments. BBR kept windows of 290 in all, against 180 for the others, since it
sizes them in segments and does not shrink them for loss. Heartbeats were then later than the 2 s timeout.
Connections between members now limit their segments to 8,960 bytes, which changes nothing on Ethernet. On these
machines' tunnels it costs 1.9 times the CPU time. Forcing CUBIC was rejected: an ordinary user may not be allowed
to select it, and it is slow on a long, lossy path.

## gloo

gloo's all-reduce took 20.5, 20.2 and 20.4 s under CUBIC, and 20.8, 20.7 and 19.9 s under BBR. The benchmark adds only
the roofline's time for the weights, which it now takes as compressed for gloo too: 19.9 + 3.5 = 23.4 s. A real step would also
carry its pool's sum on the same link (2.4 s) and run the optimizer (0.6 s). That was not run, so the target uses the bound.
