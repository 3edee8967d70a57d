# Separate machines: what limited `lab` and `wan`

**Superseded** by [core-scheduling.md](core-scheduling.md) and [lab-rates.md](lab-rates.md). This entry measures the pool and the planner up to commit 5307996.

**Problem.** Everything worked on one machine and in the simulator. Neither has links that fill
up in both directions, processors of unequal speed, or workers that arrive on their own.

**Set-up.** Virtual machines on AMD EPYC with AVX-512 bf16: one for each worker (2 cores), and one
for each peer (8 cores in `lab`, 4 in `wan`). Links were shaped, 600 Mbit/s for a worker. All runs
had the standard faults. Three things differ from real hardware:

- Traffic went through tunnels that used the machine's own cores, about 6 CPU-seconds for each GB in
  and out. A worker had a memory limit but no CPU quota, and used 1.3 to 1.7 cores with its tunnel.
- The kernel speed of the 200 machines ranged from 155 to over 340 GFLOP/s, with a median of 267.
- Packets had up to 60,000 bytes, so a queue held few of them, and 0.1% loss is rare for a byte.

Every step of every run below had the reference's checksum, except that the 16-sequence runs were
only compared with each other. **Each row is one run**: a minute of 200 machines costs 7 core-hours,
so old and new versions were not alternated, and some changes were tried together. For those, the
timeline separates the effects as far as it can.

## `lab` with 24 workers and 16 sequences

| Change | Step 1 | Later steps, s | Weights leave the peer at |
|---|---|---|---|
| None | 70.5 s | 27.3, 26.2, 23.9 | 460 Mbit/s |
| Restart of the step, and 10 unconfirmed seeds instead of 4 | 40.4 s | 25.9, 24.3 | 1,000 Mbit/s |
| The same with 12 requests in flight and a lookahead of 64 | 45.6 s | 30.3, 26.1 | |

The peer chose its topology when the step began, before any pilot job's worker had connected, and
sent 7 GB in step 1. Switching a running step over would have needed new routes for tasks whose
sums may be in flight. Starting a new epoch of the same step needs no new rule, and loses little if
it is early. The wider seed window filled the peer's link but did not shorten the step, because the
workers still received only 450 Mbit/s.

## `lab` with 200 workers and 128 sequences

The roofline is 15.35 s: 9.5 s of weights into a worker, then 5.9 s of backward pass.

| Run | Change | Step 1 | Later steps, s | Weights arrive in |
|---|---|---|---|---|
| 1 | As above | 91.8 s | 41.7, 41.3, 37.6, 41.0, 30.9, 32.9 | 16 s |
| 2 | Restart when the pool grows; regular graph; 12 stripes; slow progress | 43.2 s | 40.0, 36.0, 33.8 | 15 s |
| 3 | Retries avoid workers without weights; somewhat slow reducers stay; lookahead 128 | 46.7 s | 31.0, 27.7, 30.3 | 15 s |
| 4 | 20 requests in flight, 5 to a neighbor, instead of 8 and 2 | 47.0 s | 29.4, 28.0, 26.9, 29.9, 30.4, 25.7 | 13 s |

Steps 3 to 7 went from 36.7 to 28.2 s, which is from 0.42 to **0.54 of the roofline. The target of
0.6 is missed.** The peer received 438 MB a step (0.31 fp32 gradients) and sent 842 MB (1.19 copies
of the weights).

| Finding | Evidence | Change, and its own effect |
|---|---|---|
| The first 42 workers took all shards, up to 5 each | Step 1's timeline | Restart when the pool grows: step 1 from 92 to 43 s |
| 48 idle reducers each received 2.7 gradients | Their links stayed at 600 Mbit/s for 10 to 16 s, while computing workers received nothing | All workers reduce if they have waited for weights. A reducer now receives about 300 Mbit/s |
| New workers dial older ones, so the oldest served most | Uplinks at 650 Mbit/s beside others at 130 | A regular graph evened the uplinks, and gained at most 1 s |
| One machine was 2.4 times slower than the median, under the threshold of 3 | Its attempt ended at 42 s, nine tenths of the others by 28 s | With spares, hedge at 1.6 times the median progress, and make the slowest workers the spares. In steps 2 and 3 of runs 3 and 4, the last attempts ended at 27 to 31 s |
| With a node on every spare, a retry went to the one worker without any: the dead worker's replacement, which had no weights | Retries of 14 to 16 s at the end of run 2's steps | A retry's upper stages take 4 to 7 s |
| Workers near the new threshold lost their nodes again and again | 11 replacements in a step | A node moves only at the old threshold |

**Wrong guess.** All workers received about 390 Mbit/s with no link full, while a newcomer got 600.
I took it for a wavefront: a chunk spreads only within the 24-chunk lookahead, and needs about five
hops. A lookahead of 128 changed nothing. More requests in flight gained 2 s, which fits requests
and chunks waiting in several queues in turn. The larger lookahead stays, because 20 requests need it.

Run 4 was not repeated after the later changes to the pool and the mesh.

**What remains.** The weights take 13 s and not 9.5. A shard keeps a worker busy for 13.5 s and not
8.7, since it shares the processor with relaying and the tunnel. The last attempt ends about 5 s
after the median one. A fixed schedule of trees for the weights might replace the requests; it was
not tried.

## `wan`

124M, 128 sequences, 16 peers in 8 sites 40 ms apart. A peer's 400 Mbit/s also carry its pool's
traffic. The pools had 32, 4, 24, 4, 20, 8, 16, 8, 16, 8, 12, 8, 12, 12, 12 and 4 workers, except
in runs 1 and 2, where each had 4. The roofline with 200 workers is 12.41 s.

| Run | Change | Step 1 | Later steps, s |
|---|---|---|---|
| 1 | None | Not committed after 80 s | |
| 2 | 1 bulk stream a link, not 4; no hedge before a first result; repairs go to few pools | 89.7 s | About 30, 25 and 23 |
| 3 | 200 workers; the first step is planned again as pools fill | Not committed after 105 s | |
| 4 | CUBIC instead of BBR; timeouts follow round trips and bulk data; links count as cut later | 47.6 s | 17.3, 15.0, 13.7, 13.9, 14.7, 14.6, 16.3 |

Run 4 reached **0.85 of the roofline**. The peers' links are full for most of a step.

Runs 1 and 3 collapsed, and each cause fed the next:

1. The machines defaulted to BBR. With 60 flows a peer, connections retransmitted 20 to 40% of their
   bytes, and one peer had 493 retransmission timeouts in run 1. One stream a link was enough for run
   2 (one peer retransmitted 1,660 segments, where one in run 1 had 15,700) but not for run 3.
2. Heartbeats were lost for over 2 s, so the leader reassigned the shards of healthy peers, over 25
   times in run 3.
3. Each repair was split over all pools. An assignment of one shard sends a whole gradient, so one
   repair doubled the traffic. In run 1, step 1 was also hedged after one second, because its
   expected length was the time elapsed so far.
4. Peers that briefly missed anyone gave up their chunks for the rest of the step. In run 3 all
   peers then sent at about 27 Mbit/s each, which is what one owner's link divided by 15 gives. A
   real failure would do the same whenever others notice it before the leader.

Run 4 changed the congestion control and the failure detector together. wan-traffic.md has the cause of
the retransmissions, and the later runs under BBR.

With 4 workers a pool and 2 shards a worker, one slowed worker delays its pool's sums by about 10 s,
and every step has such a pool. Spares remove that.

### Faults

One run of 15 steps, with a median of 15.0 s and 0.81 of the roofline, faults included.

| Fault | That step | Afterwards |
|---|---|---|
| A peer with 20 workers killed halfway through its scatter, and restarted 30 s later | 16.8 s: 0.12 of a step more | One other pool recomputed its shards. It replayed 3 steps in 10 s |
| A site with 2 peers and 36 workers cut off for 45 s. The leader was elsewhere | **19.4 s**, the longest gap | Shards moved after 3 s. The site had caught up 11 s after the heal |

### Against gloo

gloo's all-reduce of the fp32 gradient, with ten groups in flight, took 20.2, 20.7 and 20.6 s on the
same links, whose limit is 18.7 s. With one group it sent about 306 Mbit/s. Adding only the
roofline's 5.0 s for the weights gives 25.2 s, or **1.73 times our step. The target of 2 is missed.**
That is a lower bound for gloo: it has no faults, no TLS, and no pool sum on the same link. Reaching
2 would need a step of 12.6 s, within 2% of the roofline, so only fewer bytes can get there.

### Uneven labs

Peers at 100 (two), 200 (three), 300 (three) and 400 Mbit/s (eight), round trips of 10 to 200 ms, and
0.1% loss of what each peer sends.

| Change | Steps 1 and 2, s | Later steps, s |
|---|---|---|
| None | 79.3, 49.6 | 46.8; stopped after over 35 s of step 4 |
| The three changes below, together | 85.0, 49.3 | 22.1, 21.1, 23.8, 21.7, 21.5, **62.8**, 32.0 |

At first both 100 Mbit/s labs kept their shards, and the largest pool had none.

- The link rate was the peak of one 0.2 s tick, in which 15 socket buffers can accept several
  megabytes. Over six ticks, the slow links measure 103 to 126 Mbit/s. The old estimates were not
  logged, so this cause is inferred.
- The planner charged a slow link for the all-reduce only, but the weights alone take 20 s on it.
- Three pools had measured slow in their first step, when they touch their memory (8.9 and 9.4 s a
  shard for two of them, against about 5), and got no shards although links set the pace.

The 62.8 s step showed a fourth fault. A peer that is left out fills no send queue, so after five
steps its estimate expired, and an unknown link counts as the fastest. It now stays slow until it
carries twice as much. **That last change has a unit test and 640 simulator seeds, but no run on
separate machines.** Steps 1 and 2 are planned before any link or gradient has been measured.

The roofline and `burstmesh plan` assume that every lab contributes. They give 42.7 and 61.6 s here,
so neither says anything about this run.

## The former scenarios lab and wan

`lab` is 355m on one peer with 200 workers of 2 GB. `wan` is 124m on 16 peers, 40 ms apart on 400 Mbit/s links.
Commit b4e17e2 has both scenarios; `hosts` and `uneven-hosts` replace them.

One run each, under `standard`, with 128 sequences and 200 workers. Every step had the reference's
checksum. The machines were AMD EPYC virtual machines whose speeds differed by a factor of 2, without CPU
quotas. Traffic went through tunnels on their own cores, in packets of up to 60,000 bytes. In `lab`, a worker had
2 cores and 600 Mbit/s, and the peer 8 cores. In `wan`, four workers of about 235 GFLOP/s shared 4 cores and
2,400 Mbit/s, a peer had 3 cores, pools had 4 to 32 workers, and TCP used BBR.

| Run | Steps | Tokens/s | Median step, s | Longest gap, s | Roofline, s | Peer in / out, MB | Peak MiB, peer / worker |
|---|---|---|---|---|---|---|---|
| `lab`, peer at 1,000 Mbit/s | 5 | 4,650 | 28.0 | 30.4 | 15.35 | 438 / 842 | 5,598 / 1,661 |
| `wan`, a peer killed (19.6 s step), then two cut off for 30 s (18.5 s) | 10 | 8,903 | 14.0 | 19.6 | 8.97 | 293 / 452 | 2,241 / 1,328 |
| `wan`, 100 to 400 Mbit/s, 10 to 200 ms, 0.1% loss | 3 | 4,624 | 30.0 | 33.7 | 9.09 | 307 / 454 | 2,219 / 1,373 |

The two start-up steps took 84, 70 and 160 s. `wan`'s eight steps without a peer fault took 11.3 to 15.7 s, and
their mean of 13.6 s gives the ratios above. gloo's all-reduce alone took 19.9 s on the same links, so a step with
it takes at least 23.4 s. The pools are `wan`'s bottleneck: the last one ends at 10.4 to 12.4 s. In `lab`, the
weights take 13 s to reach the workers, and the last attempt ends 5 s after the median one.

`lab` was measured on release 0.1.0, whose roofline has uncompressed weights. `wan` was measured at commit 7e87dda,
whose estimate of link rates mistook two 200 Mbit/s links for faster ones. The present estimate has only run in `wan-local`.
