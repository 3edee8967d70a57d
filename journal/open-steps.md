# Two open steps in the mesh

With a gradient delay, the weights of step k + 1 exist before step k commits (weight-versions.md). A pool holds one step's weights, but
it can still compute k + 1 during the exchange, the optimizer and the vote of k. That hides everything except the pool's own last shard.
task-queue.md describes how pools later came to hold two steps.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Publish the version of an uncommitted gradient? | Yes, once it is evaluated. So three steps can be open | Only committed versions: two open steps, but the vote's round trip would join the latency that the window must hide |
| Publish it during the evaluation? | Yes. Its id needs every chunk, so the step opens without one | After the evaluation, as at first. [muon.md](muon.md#from-the-gradient-to-the-next-weights) has both times |
| An older step gets work | The pool returns at once, and retracts a step that it leaves in mid-stream | Finishing the later step first: a stuck pool would block the oldest. The first version returned without retracting, which released a hold before its checks |
| When is a stored version checked? | After the pool has copied it, before the first sum leaves | Before the copy, as at first: a bit could flip in between, and the weights waited for the hash |
| The order of transfers | Each link's priority queue, by step | Deferring a step until the peer has queued its finished chunks of earlier ones, as at first. That idles the WAN while one lab is late. Only the simulated links had ignored priorities |

## Timing

Mean simulated seconds of steps 5 to 20, for 4 labs of `tests/support/lab_model.py` with 512 shards and fairly shared links. One seed.

| Link, of 1 Gbit/s | 1 | 0.3 | 0.2 | 0.15 |
|---|---|---|---|---|
| Synchronous | 23.1 | 26.0 | 33.5 | 41.4 |
| Delay, transfers in arrival order | | | | 36.1, with steps of 16 to 63 |
| Delay, ordered transfers | 20.8 | 21.0 | 26.4 | 39.4 |
| The same, without needless fetches | | | 25.1 | 33.7 |

Streaming already hides much of the exchange, so the gain is 1.1 to 1.3. Pools that deliver all sums at the end, on links of 0.25, go from 41.4 to 24.5 s.

Ordering first made the mean worse. A peer that lagged slightly fetched chunks that were in transit: 24 duplicates a step for 49 chunks,
which made it lag more. Synchronous steps absorb that while the links idle. Such a peer now waits 5 s while an owner has a backlog for it.

Real processes: `python -m benchmarks.wan_local --quick --fault-free --parts equal-200`, two alternating pairs at a load of 52 to 59 on 32 cores.

| | Tokens/s of steps 3 to 7 | Seconds of steps 2 to 7 |
|---|---|---|
| Synchronous | 3,427; 3,434 | 29.8; 30.2 |
| Delay | 5,336; 5,254 | 26.4; 24.9 |

The first column overstates the gain, since step 3 is computed during step 2. The second understates it, since step 2 has the initial weights'
wide sums. A longer run is missing. Three local peers with one worker each and a 10M model gained nothing measurable (396 and 257 ms against 327 and 271,
at a load of 49): the slowest pool took as long to deliver its sums as to compute them.

## At the WAN's limit

The model's gradient has 0.8 of a sum's bytes, so no step can beat 0.75 x 1.8 x 3.5 s over the link's share. With one FIFO queue for each interface, the pool's sum adds 3.5 s.
Pools hold two steps here. One seed; the first row has steps 5 to 20, and the others 5 to 14.

| Link of 0.2, cumulative changes | Fair links, limit 23.6 s | FIFO, limit 27.1 s | FIFO: lost links, repeated sums, fetched chunks |
|---|---|---|---|
| Before | 25.1 | 33.9 | 3, about 330, 24 |
| No deferral, and fair links obey priorities. Later steps' chunks count as progress. Nothing is repeated while a link has unacknowledged data | 25.9 | 26.9 | 0, 0, 0 |
| A peer that knows the chosen record does not fetch it, and fetches no chunk at a lag of two | **23.6** | 27.8 | 0, 0, 0 |

At 0.25 a step takes 18.9 s, which is the limit too. **Wrong guess:** that the deferral caused the 1.5 s above the limit. It was the record that a lagging peer fetched
in every step, which has the size of four chunks in this model, and of a twentieth of one at 355M. Without priorities, as in the FIFO model, steps commit in pairs.

On four real labs at 1 Gbit/s, the next step's sums then filled an owner's interface while its own pool still delivered the oldest step. That sum ended
12 to 34 s after its last attempt. So only such an owner's later sums are deferred, until its pool has finished.

### Real processes on a quiet Zen 3

Three alternating runs at commit e5ce46ec, with Muon in both arms: `wan_local --quick --warmup-steps 3 --steps 8 --context-length 512 --core-speed 0.6`.

| Mean step, s | Synchronous | Delay | The limit with the delay |
|---|---|---|---|
| `equal-200`, 16 sequences | 4.48, 4.88, 4.41 | 3.37, 3.49, 3.50 | The WAN needs 2.6 s |
| `equal-1000`, 8 sequences | 2.45, 2.40, 2.42 | 2.56, 2.55, 2.56 | The throttled peer: the optimizer pass, and a pool's sum that takes 1.4 s longer beside it |
| `examples/demo.toml`, three local peers, AdamW | 0.136, 0.124, 0.126 | 0.122, 0.121, 0.127 | Attempts take 0.08 to 0.1 s |
| `box` (median, AdamW) | 6.75, 6.35, 6.01 | 7.12, 5.76, 5.72 | The workers' CPU time is 95% of the last two |

In the second row the event thread mostly waits for locks, probably for the GIL of a throttled thread. Whether real slow cores do that is unknown.

With two open steps, a lab that had finished step k counted as idle although it computed k + 1. It repeated a slower lab's shards in 3 to 5 of 20 steps at 1 Gbit/s, and now in none.

## The model check

Its first run found that a restarted peer's accusation retracted two steps, while its previous process had contributed to three.
Both it and the simulator find these planted bugs: the newest version, the newest exponents, a snapshot without versions, a retraction of one step,
and a pool that never returns. A model pool in the simulator holds two steps, and detects weights that replace those of an open step.
