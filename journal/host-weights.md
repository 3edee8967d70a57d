# A host's weights: two versions, and more than a cap

**Problem.** A pool held one version, so its cores idled at each step boundary. Two versions of 355M take 1,364 MiB, which leaves a process of
1,907 MiB nothing for sums. At 1.3B one version exceeds the cap, and each shard read about 5 GB over the network.

Unless a section says otherwise, figures come from one pool without a mesh and one real pilot with cgroups of 2 GB, on synthetic weights in int8.
They ran on three cores of a Zen 3 at a load of 50 to 80 from other work, which about doubles CPU times. Each is one run.

## Who holds what

| Option | Outcome |
|---|---|
| One process with both versions | Not built: 299 MiB for all buffers |
| Two aggregators, each applying a delta over two steps to its own copy | Not built. An estimated 0.8 bits more a value, two deltas on the peer for mixed pools, and a new process would have no base |
| Two aggregators, and the base comes from any segment of the host | Chosen for small models, and where memory is short. Three kills in five steps at 355M: the peer sent 1,587 MiB against 1,467 without faults. Peaks of 1,130 MiB (aggregator) and 1,606 MiB (worker, with mapped pages) |
| For each version, weight caches and an aggregator without weights | Chosen otherwise. On 15 real hosts the previous option's totals overflowed in every step: a clipped gradient needs about 1.2 GB, and it had 0.6 |

A host first left the later step while that step's cache was throttled. Letting a worker take the role shortened simulated steps from 7.9, 8.0 and 8.1 s to 7.4, 7.6 and 7.7
(8 hosts, standard faults, three seeds).

A cache holds every K-th chunk rather than whole stages. All caches then deliver the first stage together, their sizes are equal, and the relay trees need no new rule.

## Overwriting a mapped segment

With one open step, a process wrote only for a later generation, and the peer discarded all earlier results. Two steps break that in three ways, found by reading:
a worker that had stood in for an aggregator clears its copy when it maps the other version; a host with one version returns to the older step; and an aggregator that
restarts in place joins the other step. With one step, that restart could only write equal bytes. The hash after each use would have caught all three, but blamed a healthy host.

| Option | Outcome |
|---|---|
| A new segment for each version | Not built: 0.8 to 2 CPU-seconds to allocate 682 MiB, and a paused reader would keep the old pages charged to the owner's cap |
| Truncate the old segment | Not built: each cancelled attempt would die of SIGBUS |
| Readers hold `flock`, which the owner may ignore once the peer has closed the step | Chosen |

## Changing versions

| Pages | Map and unmap 672 MiB, CPU-seconds | First write | A worker's system time a shard, context 64 |
|---|---|---|---|
| 4 KiB | 0.081, 0.056, 0.067 | 2.0, 0.8, 0.8 | 0.19, 0.22, 0.21 |
| 2 MiB, by MADV_COLLAPSE | 0.005, 0.006, 0.004 | 2.8, 1.8, 0.6 | 0.05, 0.08, 0.16 |

The runs alternated. The hosts' total CPU time differed by less than its noise. MADV_POPULATE_READ gained nothing. The first trial suggested that the kernel
aligns such mappings; that was luck, so readers had to align theirs.

**Huge pages were removed again**; commit 6525bfbf has them. On two of 60 real hosts, workers peaked at up to 1,992 MiB resident under a cap of 1,907 after their cache was replaced.
The stripes of a version were then interleaved in two segments, and each chunk of 1 MiB mapped a page of 2 MiB. A test of that layout reproduces the excess. With small pages it is at most 64 KiB a chunk.

## Relays without deltas

A successor that has mapped its chunks has no deltas, and sent whole chunks to a subtree whose relays then had none either. Now it declines, and the requester gets the delta from the peer.
Simulated: 8 hosts, 30 chunks, 16 steps under standard faults, three seeds. Whole chunks fell from about 290, 260 and 70 to 33, 53 and 15, together with the separate caches. The peer's bytes rose by at most a tenth.

## The latency of a version

On 15 real hosts, a version took 7 to 13 s from the step's opening to the last host, where the peer's link needs 1.2 s. The peer's event thread was busy for 14.6 s of a 15.7 s step,
and it sent 3 to 35 MB/s. With four labs, the time after encoding was 1 to 9 s, and longest while WAN traffic shared the peer's interface.

| Suspected cause | Change |
|---|---|
| A root relay had 16 chunks requested for each round trip through that thread | A cache with the memory requests all deltas at once |
| A relay forwarded a delta only after decoding it, so a throttled one delayed its whole stripe | It forwards on receipt |
| Three encoder threads took 16 ms a chunk, for about 2 ms of work | Eight threads, whose waits for the GIL overlap |

With four labs, the median host then had a version 1.2 to 2.8 s after its encoding in synchronous steps at 1 Gbit/s, and up to 6.6 s in overlapped ones at 200 Mbit/s.
Neither run has a counterpart before the changes. Weights have no priority over WAN traffic.
The changes were not measured apart. The first version of the unlimited request looked for all bases after every chunk: 1.1 CPU-seconds a step while one was missing, now 0.04.
A throttled cache is still found only after 1.5 to 2 s.

**Not worth changing.** Decoding takes 0.85 ms a chunk, of which Zstandard has 0.7; reusing its context gained nothing. A host's page faults cover 20 MiB a shard after step 2.

## 1.3B

Three caches peaked at 1,137 MiB, and received one delta of 736 MiB a step. A worker's arena grew from 476 to about 1,290 MiB, so it recomputes a fifth of its forward pass instead of nearly all.
A shard took 106 CPU-seconds on the whole host, against 28.8 at 355M with 3.6 times fewer FLOPs.

That run's workers were charged 1,408 MiB, but had 3,900 MiB resident. The check of each stage boundary hashed its stage a second time after the eviction, and so mapped it again.
That check is gone for such workers, and each eviction now unmaps everything outside the window. A second pair of runs, both with two shards a step and at a load of 70 to 145,
took 91.5 against 28.3 CPU-seconds a shard: 1.1 times the FLOP/s a core. Workers peaked at 1,609 MiB, and the sums had the first run's digest. A faster engine would make
the fixed costs of hashing and mapping weigh more; only AVX2 was measured.

## Pilots that die before they have the weights

Simulated at 100 Mbit/s, where a transfer takes 57 s. Seconds for one step:

| Hosts x workers, shards, lifetime in transfers | Before | Relays follow the most advanced retry | Also no preloading, relays or reducers: chosen |
|---|---|---|---|
| 1 x 1, 1, 0.5 | 229 | 229 | 231 |
| 1 x 3, 2, 0.5 | Over 1,500 | Over 1,500 | 380 |
| 1 x 3, 2, 0.3 | Over 1,500 | Over 1,500 | 569 |
| 3 x 1, 3, 0.5 | Over 1,500 | Over 1,500 | 233 |
| 3 x 2, 4, 0.5 | Over 1,500 | Over 1,250 | 572 |
| 3 x 2, 4, 0.8 | Over 1,500 | Over 1,500 | 546 |

The order alone failed because each checkpoint waited behind preloaded chunks, and the leading task's sums waited in a reducer until its host died.
