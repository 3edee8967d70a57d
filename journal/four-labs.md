# Two open steps on four real labs

## The questions

One machine of 32 cores holds three 355m peers with two computing workers each. There the peers' optimizers shared the cores and set the pace
(73 to 82 s a step), so that run could not answer these:

1. Does one pool of 200 workers on 15 hosts keep its cores busy across step boundaries, under the standard faults? One lab answers that.
2. What sets the pace when four such pools feed peers of eight cores, 100 ms apart, and how does it compare with commit 123f9b9? That needs four labs.

All machines were 8-core Zen 5 guests, whose traffic went through a tunnel that took 0.4 to 0.9 of a peer's core. Every row is one run.
The hypervisor took 7 to 19 of a peer's core-seconds a step, and more in the later runs. `reference` reached 1,229 tokens/s on the mean host (953 to 1,744).

## One lab, 256 sequences

The roofline is 14.2 s a step. A lone member evaluates each step twice.

| Version | Steps 4 and 5, s | Finished attempts a step | Into the peer, MB a step |
|---|---|---|---|
| The first overlap | 41; the next was open after 28 | 404 to 449 | 2,711 |
| a9a9aa9c, with the three changes below | 28, 16 | 256 to 270 | 776 |

Neither the simulator nor small real runs had shown these. With 30 aggregators, one dies or is throttled in nearly every step.

| Cause | Change |
|---|---|
| A host released its sums once a stripe's reducer had them. Replacing one throttled reducer repeated 170 shards | A host keeps its sums until the peer has them |
| Reports of all hosts were late at once, and five live aggregators lost their totals | Lateness takes no total from a live process |
| A total never fitted beside the weights, so each step had three or more groups | Sums have a process without weights (host-weights.md) |

A lost total with no shards also made an empty task, which ended the peer.

## Four labs

| Run | Commit | Steps, s | Mean of the bold steps |
|---|---|---|---|
| 1 Gbit/s, 512 sequences | 123f9b9 | 58, **24, 25, 22, 21** | 23.3 |
| Synchronous | 0c4f4ad0 | 55, **29, 18, 19, 18** | 21.2 |
| Pipelined | e5ce46ec | 65, 23, 44, **23, 20, 23, 24, 18, 29, 17, 36** | 23.6 |
| The same with CUBIC instead of BBR | e5ce46ec | 51, 28, 44, **27, 14, 37, 20** | 24.6 |
| Pipelined, with steadier link estimates and earlier weights | 1bbc5cd2 | 65, 29, 43, 17, **31, 20, 34, 14, 34, 13** | 24.4 |
| The same with 1,024 sequences | 1bbc5cd2 | 79, 37, 62, 16, **34, 14, 45, 14** | 26.6 |
| 200 Mbit/s, 512 sequences | 123f9b9 | 94, **96, 62** | 79.3 |
| Pipelined, with `clip_norm = 100` | 0c4f4ad0 | 79, 38, 42, 24, **19, 22, 20, 26, 23, 30** | 23.4 |

Pipelined steps alternate, so only an even count gives their mean. **At 1 Gbit/s the delay gains nothing yet.** A step's latency, from its weights to
its evaluation, is 27 s alone and 40 to 60 s beside another step.

| What fills the latency | Evidence | Next |
|---|---|---|
| Bits. A clipped gradient of norm N costs log2(N) more bits a value | Muon's norm stayed at 17 to 32, and its second gradient has 599 MB. AdamW's norm fell to 4 by step 3. A peer receives 1,310 to 1,520 MB, or 10.5 to 12 s of its link; without clipping, 970 | 2.5x needs 9.3 s, so it is out of reach with these bits. Muon's mean square serves only the quantum, and could follow the unclipped gradient at a bounded rate |
| The slowest peer receives its pool's sum late | Its pool is done 12 to 34 s after the last attempt, while its link carries 35 to 80 MB/s of 125. Every chunk waits for it | Profile a real peer. The cause is not known |
| Weights reach the hosts late | Attempts of 6 CPU-seconds last 14 to 20 s | Priority over the traffic between labs |
| The evaluation | 3 to 8 s, and 7 to 14 s in the last runs, where it competes with the delta coder. A clipped step cannot overlap it with the gather | |
| The planner | Equal labs owned 0 to 578 chunks, since an unmeasured link counted as the fastest. That is fixed. A healthy lab still lost all shards for two steps, after it had computed the first one's | |

**Wrong guesses.**

- That 123f9b9 would take 39 to 52 s, as on contended Zen 4 machines. The targets were set against that.
- That BBR's flows between labs starved the pool's. CUBIC changed nothing.
- That the unstable plans were the main cause. Steps 4 to 8 of 1bbc5cd2 had equal shares, and were no faster. That run also had more stolen time,
  and several changes at once, so it does not show what each gains.

The 200 Mbit/s rows are not comparable: only one is clipped, and 123f9b9's has two early steps.

## Memory

At 0c4f4ad0, workers on two hosts reached 1,936 and 1,992 MiB resident, above their cap of 1,907. On the host that was examined, a weight cache had been replaced.
Huge pages kept parts of two segments mapped, and c3f156c6 removes them. No run on separate machines has that commit. Peers peaked at 10,662 MiB in a mesh.

## A third question: why is a peer's link not full?

The traces above show transfers that last twice as long as their bytes need, but not whether the peer's threads, TCP or the pool delays them.
One machine has no round trip without netem, and no cores for four full-size optimizers. The smallest set-up that keeps a peer's bytes and one whole pool is four peers
with 15, 3, 3 and 3 hosts. It records stack samples, each thread's CPU time and each socket's TCP state, and first the throughput of plain TCP on the same links.

**Answer.** Plain TCP filled the links (121 MB/s). The late peer's sockets held 5 to 15 MB unread, while the hypervisor withheld 2 to 4.5 of its cores for 10 to 30 s.
Its threads [queued for the GIL](gil-convoy.md). After one such episode the planner gave the largest lab no shards for four steps, which then took 46 s each.
The same set-up then checks each group of changes, since one machine shows neither the stolen time nor the round trips.

## A fourth question: what do the changes gain on four whole labs?

The targets are ratios to commit 123f9b9 on the same 64 machines, at both rates. No smaller set-up has four whole pools.

### The final comparison

The machines had only AVX2 this time, so a shard took 26 CPU-seconds instead of 6, and the hosts set the pace. Commit 1819737c, 512 sequences, one run each, in the order pipelined, 123f9b9, synchronous at 1 Gbit/s,
and then 123f9b9, synchronous, pipelined at 200 Mbit/s. Three alternating rounds did not fit the core-hours. The time limits left few steps.

| Mbit/s | Run | Steps, s | Mean of the bold steps | Speed | Useful, idle cores | Into a peer, MB a step |
|---|---|---|---|---|---|---|
| 1,000 | 123f9b9 | 91, **55, 52, 52** | 53.4 | 1 | 57%, 34% | 1,348 |
| | Synchronous | 78, **51, 35, 51** | 45.9 | 1.16 | 63%, 29% | 1,291 |
| | Pipelined | 104, 41, 51, 41, **38, 33, 36, 31** | 34.4 | 1.55 | 80%, 3% | 1,028 |
| 200 | 123f9b9 | 137, **85, 79** | 81.6 | 1 | 39%, 54% | 1,442 |
| | Synchronous | 98, **53, 46, 50** | 49.8 | 1.64 | 58%, 33% | 1,335 |
| | Pipelined | 91, 49, 49, **41, 49, 26, 41** | 39.4 | 2.07 | 71%, 10% | 1,103 |

With 0.75 times the tokens, the time to an equal loss is 0.48 and 0.36 of 123f9b9's.

**Why the targets are missed.** They assumed that 123f9b9 uses a quarter of the cores. Here it used 57% and 39%, and a shard's own time has fallen by only a tenth. So even with every core useful, the ratios would be 1.9 and 2.9.
On Zen 5, 123f9b9 took 23.3 s, and 2.5x needs a latency of 18.6 s for each step. With 15, 3, 3 and 3 hosts on Zen 5, the mean step was 17.1 s at cc6e0574, from 27.0 at d2a33e13, on different machines.
Its latency was about 30 s: 10 to 14 for weights and attempts, 3 for the pool's sum, 12 to 17 for the exchange, and the evaluation. Four whole Zen 5 labs have not run the later changes, nor has a batch of 1,024.

The synchronous steps of 51 s each had one host that had become a third slower. Its attempts ended 10 to 15 s after the others, and did not move.

**A wrong guess.** After the profile I argued that keeping the GIL for TLS records could gain little, since they had only 18% of its samples. [It was the largest gain on the peer's links](gil-convoy.md).
I also ran two variants before I had checked the machines' CPU. They were Zen 3, so the runs could not tell the variants apart.
