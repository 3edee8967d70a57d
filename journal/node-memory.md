# Sums behind a node that lacks memory

## Problem

Step 1 of `hosts` took 52 to 74 s. Nine of ten attempts had ended by 23 to 31 s, and the last sum came 13 to 33 s later. The
peer's status names the holder of the earliest missing chunk every second. In each of four runs, the nodes of one to three hosts held it for the
whole tail, and passed 15 to 45 chunks a second, where the attempts produce 100. The causes are inferred from that and from the budgets.

| Cause | Evidence |
|---|---|
| A request took 4.2 MB, the largest possible sum. A usual one has 0.4 MB, and 1 MB in step 1 | Requests alone filled 75 of a worker's 89 MB, and 302 of an aggregator's 495 MB |
| A node kept each total until the peer's acknowledgement, which takes about a report interval | A stripe's node that shared a budget with its host's totals passed two chunks a second: 30 for 15 stripes |
| The first process that was ready kept the aggregator's role, and an idle worker got the host's node | The aggregator process, with five times the memory, idled |
| Up to five attempts moved away from one host, and sent their sums back to it | That host received up to 228 MB/s |

A worker stands in for a slow or dead aggregator in about half of a lab's steps, and so in nearly every step of 16 labs.

The rest of step 1 is the whole weights, 6 s of the peer's link, and about 40 CPU-seconds a host in the kernel. Those are probably the first
touch of 12 GB in a virtual machine.

## Method

`hosts local`: 355m, 16 sequences, two hosts pinned to 8 cores each, with one aggregator slowed tenfold. Old and new alternate.
Other work kept the machine at a load of 45 to 100, so whole steps differ by several seconds for no cause of ours. The *tail* is the
time from the last attempt's end to the complete gradient. All checksums were equal. **No change here has run on 15 real hosts.**

## Changes

| Change | Figure | Before | After |
|---|---|---|---|
| Size limits, early release and a further priority; in two of three pairs also the aggregator's roles. 11 workers a host | Tail of step 1, s | 3.7, 2.5, 3.1 | 0.4, 1.8, 2.2 |
| The same | A healthy aggregator's weight and merge threads, CPU-seconds a step | 2.7, 3.2, 2.9 | 1.8, 2.0, 2.4 |
| All of them, and no eager merges for inputs far ahead. 8 workers a host, so the stand-in also computes | Tail of step 2, s | 2.7, 2.1, 1.1 | 0.2, 0.3, 0.4 |
| The same | Step 2, s | 20.2, 24.5, 23.5 | 20.1, 22.9, 20.0 |
| The same | Step 1, s | 26.8, 36.4, 30.6 | 29.6 (a host joined 7 s late), 31.3, 29.6 |
| No eager merges, by itself | Those threads of an aggregator that also has a stripe | 3.7 (one run) | 2.8, 2.9, 2.4 |
| A pilot ends its backoffs when the peer returns. 1m, with the pilot 20, 24 and 28 s early | From the peer's start to a ready worker, s | 14.1, 10.4, 6.8 | 1.0, 2.7, 1.5 |

Size limits and early release were not timed apart. Two hosts never showed the collapse to 15 chunks a second, and neither did the
simulator with four hosts and 680 chunks. The larger request window of relays, and the cost of a second attempt that leaves a host,
rest on the logs of real runs only.

Early release gives up a copy: if a stripe's node dies, its limited children must add their tasks' sums again. So only a node that
lacks memory does it.

## A retry stalls its group

A retry got just enough threads to end with the others, and only after its first report. Its group sent nothing for about 3 s
meanwhile. That is free only if the peer's link can make up for it. Now its threads follow its lag, from its start.

Simulated: three hosts of 8 cores, one death a step at 2, 4, 5.5, 7, 8.5 and 10 s, one seed.

| Shards; bits a value | Without a death, s | Before | After |
|---|---|---|---|
| 24; 10 | 11.6 | 12.1, 12.3, 12.2, 12.4, 12.0, 12.7 | 12.1, 12.2, 12.2, 12.3, 12.1, 12.6 |
| 24; 16, which fills the link as other labs' sums do | 11.6 | 12.3, 13.0, 13.3, 14.0, 13.0, 13.0 | 12.2, 12.4, 12.3, 13.1, 12.6, 13.1 |
| 26; 16 | 13.2 | 13.6, 13.7, 13.5, 14.1, 15.0, 14.0 | 13.3, 13.6, 13.0, 14.1, 13.8, 13.1 |

## Wrong guesses, and what was not built

- **Relays do not limit the deltas to 66 MB/s.** Whole weights pass them at 118 MB/s. The peer had published 640 of 678 chunks after
  1.3 s and written only 40 MB, with 5 to 10 MB in its links' queues. Slow starts also came in steps without a slow aggregator.
- **Lending a stand-in's arena to its node** can deadlock with an attempt that is assigned meanwhile.
- **Announcing each sum's size** instead of a limit costs a round trip on every edge.
- **Boundaries every 1 s instead of 2.8 s** shortened simulated steps with a late death by 0.1 to 0.15 s, before their CPU time.
- **Stripes only on the hosts with fewer attempts** would balance about 5 CPU-seconds, but needs 137 MB/s into each of those.
- **Sums in shared memory** would save about 2.5 of a host's 150 core-seconds. Of an aggregator's 7.5 CPU-seconds, Python had 28%, the kernel
  24%, additions and checksums 19%, BLAKE3 8% and Zstandard 6%. So CPU time outside attempts fell by about a tenth, not by half.
