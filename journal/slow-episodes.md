# Planning for peers that are slow for half a minute

## Problem

On real guests the hypervisor takes 2 to 4 of a peer's 8 cores for 10 to 30 s. With 16 peers, some peer is nearly always in such an episode. A plan takes effect two
steps later, so a reaction arrives after the episode has ended. Three real runs of four labs and a rehearsal of sixteen showed these faults.

The rehearsal is `tests/support/lab_model.py` with 16 labs, 4,096 shards, a delay, shards of 4.3 to 8.6 s and 96 chunks. Every 40 s on average a peer's link and CPU
change to between 0.45 and 1 of their speed. One peer is killed halfway through a scatter and restarts after 38 s. Then all links fall from 1,000 to 200 Mbit/s.

| Seen | Cause | Change |
|---|---|---|
| Real: a lab had no shards for two steps, and 316 of 778 chunks | Only the full weights fill a LAN. Those samples expired after five steps, and one from an episode read 37 MB/s. The model's step had 13 s, the real one 24 | The highest of 128 steps counts. Every lab may be late by the model's measured error |
| Real: the only large lab was excluded for four steps, 5 s after it had the whole gradient | Probably its heartbeats: a tick's interval is ten times its duration, so the leader's receipts were old. The limit was 6 s, from a prediction that was a third of the step | Only reported time counts. The limit is half the step's own age |
| Real: a healthy lab had one shard | Its links barely kept up, so it got the minimum, although a full share has the same bytes | The step that its links need sets all shares |
| Real: equal peers owned 2 to 390 chunks | A merge waited behind the checks of finished chunks, so fewer chunks raised the time for each merged byte. No link was measured, so a peer's extra traffic cost nothing | Checks count as work. The LAN's rate stands for unmeasured links |
| Real: a lab kept a third of its shards | A busy pool is timed from the end of its previous step, and one with spare time from the start of its own. A small share thus confirmed itself | Two open steps halve an overrun |
| Real: downlinks of 25 MB/s measured up to 130 | A busy peer reads its sockets in bursts | TCP's own count of received bytes |
| Rehearsal: after the slowdown, up to 7 labs were dropped, and steps took up to 124 s instead of 30 | A lab blamed its backlog on the full ends of the others, and kept its old rate. The best rate of 3 minutes returned once it was within 4 times the samples. Labs that had measured first seemed slow, and links were lost by a prediction of half the step | The best rate expires after 15 s of backlog. Only an end that has never been as fast explains a backlog. Links differ only if both of their rates do |
| Rehearsal: a restarted lab missed one more step | Its replay looked like an overloaded CPU, so it withheld its workers | Load counts from the first time that it has caught up |

The changes were measured together. The real faults have unit tests, but no real run has repeated their episodes.

| Rehearsal, seeds | Seven steps after the slowdown, s | Steps of a healthy lab with under a quarter of its share | Longest step over the median, around the kill |
|---|---|---|---|
| Before: 2, 3, 4 (hosts within 1.4 times; no episodes in seed 4) | 212, 301, 286 | 9, 15, 15 | 1.36, 1.21, 1.31 |
| After: 1, 2, 3 | 214, 210, 224 | 0, 0, 0 | 1.46, 1.10, 1.13 |

## What failed

| Attempt | Result |
|---|---|
| Any backlog on three quarters of the links is the peer's own, as in BBR's filter | The only fast lab among slow ones forgot its probe before a plan used it: 200 Mbit/s instead of 600 |
| The error from all steps | Steps with repeats made it large, and a hung pool got 1 to 31 shards again |
| The least of five CPU samples, or the lower median | A peer with a quarter of the CPU kept 10 to 12 of 12 chunks |
| Merges before checks in their queue | The timer then missed the checks, with the same result |

**A cost.** A link that fails to a tenth is refuted after 18 s of backlog instead of 6. A link without payloads is awaited for half of the step's age, which
with a delay is about one step.

## The older step first

Links already sent the older step first, but the coding and merging threads took jobs in arrival order. On a real peer the last chunk of a step left 5 s late,
while it evaluated and had just released 186 deferred sums of the next step. Both queues now go by step. That was not timed by itself.

| Checked | Finding |
|---|---|
| TCP's buffers | A stream of 4 MB carries 40 MB/s at 100 ms. A peer has at least 12, so they carry four times its link |
| Equal shares of a receiver's link | A late lab's sum is spread over all owners, so it needs only its equal share of each. Only its own pool's sum competes, and later sums already wait for that |
| The event thread and the GIL | The real limit: gil-convoy.md |

## Sixteen real processes

`wan_local --quick --labs 16 --sequences 64 --parts restart-slowdown --steps 18 --warmup-steps 3 --context-length 512 --attempt-seconds 2.4 --core-speed 0.3
--optimizer name=muon gradient_delay=1`, at commit 3f4206cb on 32 otherwise idle cores. The peer is killed in step 5, and the links slow down after step 15.

| Seed | Steps 4 to 15, s | Steps 16 to 21, s | Healthy labs dropped | Commits without the restarted lab |
|---|---|---|---|---|
| 0 | 4.9 to 7.4 | **14.4**, 4.9, 6.4, 9.1, 7.5, 5.9 | 0 | 4 |
| 1 | 4.4 to 7.0 | **13.8**, 3.9, 9.4, 6.1, 7.7, 7.2 | 0 | 4 |

**Two goals are missed.** Two steps have begun before a restarted peer has replayed its gradients, so its lab misses about four commits instead of two. And the last plan
still had estimates of 850 to 1,080 Mbit/s: these short steps probably had too little backlog without pool traffic. All were equally wrong, so the shares stayed equal.

A model of 3M parameters with two chunks an owner, on four cores at a load of 130, lost links after the slowdown, and dropped two labs. A link's chunks all arrive at
the end there, and the age had been limited to four stale predictions. It now also follows the last two steps. That run was not repeated.

In the rehearsal, seeds 1, 4 and 5 at commit 081e1834 dropped no lab. Their longest steps had 1.46, **2.11** and 1.32 times the median. A kill in mid-stream makes every lab send
its sum again, and in seed 4 another lab was late in that step too.
