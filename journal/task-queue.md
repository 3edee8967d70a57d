# One task queue across two steps

**Problem.** The mesh had two open steps, but a pool held one. Its cores idled through each step's last round, the delivery of its sums and the transfer of the next weights.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where do two steps meet? | On the peer only. Each process is in one step, and a worker switches with its attempt | Two steps in each process, as first planned. That needs two budgets, outboxes and reducers, ordered send queues, a reserve for each step, and a second proof against deadlock |
| How does the oldest step always advance? | It takes a worker, which drops all that it has | Reserved memory |
| The queue | Each step's dispatcher in turn, oldest first. A step counts only its own and older attempts as load | One merged list: groups, totals and audits would each need the step as a key |
| Who protects a mapped segment? | A kernel lock | Rules of placement. A paused owner that leaves a step and enters it again defeats the simple ones |
| Threads | One for each attempt, and more for the older step's late ones | All cores for the older step: eight threads are modelled at 70% efficiency. Not measured |

## Simulated pools

`PoolSimulation.run_overlapped_steps` with hosts of 8 cores and 13 workers, and links of 1 Gbit/s. Faults are 5% throttled and 2 to 3% killed processes a step.
Each figure is the mean of only four or five steps of one seed, so differences of 2 s are noise.

| Hosts, shards, attempt, exchange | Code | Seconds a step | Roofline |
|---|---|---|---|
| 4, 68, 5.6 s, 3 s; no faults | One step at a time | 14.1 | 11.9 |
| | Two steps | 12.4 | |
| 10, 171, 5.6 s, 6 s | Two steps, whole weights | 19.6, 19.2 | 12.0 |
| | Deltas from the other aggregator's segment, and threads for retries | 14.1, 13.0, 15.4 | |
| 8, 137, 6.3 s, 6 s; sums of 660 MB | A lost total's retries send to the stripes | 17.9, 30.4 | 13.5 |
| | They are added on their hosts first | 17.3, 13.8, 14.4 | |

The rows with 10 hosts flatter the pool: repeated launches started an eleventh host.

## What real hosts showed

The simulator predicted 14 s, and one real lab (355M, 15 hosts, 256 shards, roofline 14.2 s) took **41 to 50 s**. Its sums were wider, since early steps are clipped,
and its peer was starved of CPU time during the optimizer. The first three changes below, with a process of its own for each host's sums, gave about 21 s. They were not timed apart.

| Cause | Change |
|---|---|
| A host's node released chunks that a stripe had, and its workers had left. One replaced stripe cost 170 shards | An aggregator keeps its host's sum until the peer has it |
| The reports of all hosts were late at once: about 100 roles moved, and 5 totals were dropped | A common delay is no silence, and a total has three timeouts |
| 13 attempts shared 8 cores, which left no spare | With a next step, only a small remainder starts early |
| A lost total's retries each sent a gradient over the LAN | They are added to the total of their new host |
| Attempts with wide sums blocked, which ended running totals: 5 groups in step 1 | A blocked attempt releases what its total has. Simulated at 15, 18 and 22 bits: 34, 51 and 50 s became 28, 29 and 32 s |
| With four labs, 3 of 47 assignments found a slow link that was the peer's congested one | A verdict takes four times as long with a gradient delay |

The last three have no measurement of their own on real hosts.

## Tails on four real labs with AVX2

Attempts took 27 CPU-seconds. A pool's sum followed its last attempt within 2 s in most steps, but that attempt ended 2 to 22 s after the median one.

| Cause | Change | By itself |
|---|---|---|
| About 6 of 150 late retries had no usable checkpoint. They were estimated as nearly done, kept one thread, and took 0.7 of a shard's time | A retry's progress corrects its estimate | Simulated: the step takes 1.15 shard times instead of 1.40. That the checkpoint was missing is an inference from their CPU times |
| One host is a third slower than in the previous step, so all its attempts end 10 to 15 s late while the others idle. With two open steps, the next one fills them | None | A move's transfer counts as a quarter of a shard, here 6.5 s for about 2. With 2.5 s, one of nine attempts moved in a simulation, and the step took 40 s either way, against 31 without the slow host |

## Bugs

- A later step with fewer shards than free cores got empty tasks, which crashed the peer.
- The outlier reference was copied when an assignment began, so the second step after a start had none, and committed an outlier. It is now read at the first total,
  and that waits for the older step's norms.
- A pool that first computed long after its peer's start had no reference either. It now audits its largest loss and gradient in that step, which costs its streaming and up to two tasks.
- A disputed sample of a closed step got no second repetition while the other step was open.
- A change of the model dropped the sample only through the steps that the pool still had. The verifier repeated it with the new model, and convicted a healthy host.
- A worker's CPU share was corrected by the contention at its report, after its neighbors had ended. The pool's rate was 10% too low after a crowded last round.

## Open

A doubt in the newer step also holds the older one's sums. A finished attempt on a throttled worker is not moved while it sends.
The older step's sums have priority only on [the peer's link](gil-convoy.md#the-order-on-the-peers-link). Two lost totals in one step still make a simulated step last up to 37 s.
A lost total's retries get one thread each if they are the step's typical attempts. Comparing them only with first attempts gained nothing: seven steps took
119, 123 and 118 s against 123, 122 and 102 s. With two aggregators killed after the last attempt, it changed no simulated time either. On real hosts, 16 such retries took 4.2 to 5.8 s,
up to four of them on one host.
