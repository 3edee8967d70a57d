# Running totals, and sums in shared memory

[Durable totals](durable-totals.md) have replaced the open nodes and the staging segments of this entry.

**Problem.** Each round of attempts sent the peer another gradient, and a host spent 0.8 CPU-seconds a shard outside its attempts. The aims were
one gradient at any batch size, and 0.3 s. **The first is met from step 3 on. The second is missed: 0.58 s.**

## Measurements

`benchmarks.hosts local`, fault-free: 355m in int8, one host with 8 cores, 10 workers and an aggregator, in cgroups of 2 GB. Zen 5 at a load of 36 to 57
from other work, so step times mean nothing. Each row is one run. CPU-seconds a shard, from `schedstat`:

| Sequences, step | Code | Into the peer, MB | Aggregator's event thread | Its other threads | Workers' event threads | Sum |
|---|---|---|---|---|---|---|
| 16, 4 | Before | 899, in two groups | 0.36 | 0.17 | 0.26 | 0.79 |
| | Totals alone, in 485 MB. They overflowed, and attempts moved | | 0.43 | 0.22 | 0.45 | 1.09 |
| | Also staging, batches and 630 MB | One group | 0.27 | 0.26 | 0.22 | 0.75 |
| 32 at resolution 4, 2 | Before | Four groups | 0.44 | 0.19 | 0.35 | 0.99 |
| | Staging and batches; the total overflowed in its second round | Four groups | 0.33 | 0.25 | 0.16 | 0.73 |
| The same, 3 | Before | 1,584 | 0.36 | 0.16 | 0.27 | 0.78 |
| | All but the faster kernel | 440 | 0.24 | 0.27 | 0.13 | 0.64 |
| The same, 3 and 4 | All | 427 | 0.24, 0.23 | 0.22, 0.21 | 0.13, 0.14 | 0.59, 0.58 |

The runs of 32 sequences had equal checksums. The last one reached its time limit after four of six steps: under the load, step 2 moved 31 attempts, which got as little as a fifth of a core.
The largest process peaked at 1,611 MiB, and at 343 MiB under the smallest cap, 432 MiB.

**Roofline** for 229 MB a shard: two copies at the measured 7.6 GB/s take 0.06 s, one eighth of an eight-term addition 0.05 s, and checksums 0.01 s.
A host also decodes deltas (0.5 s), hashes its weights three times (0.45 s) and sends one gradient under TLS (about 0.8 s). With 32 shards that makes 0.17 s a shard.
The rest is about 0.15 s of additions of two terms, and 0.3 s of Python and wake-ups for 778 sums, whose profile is flat.

## Totals

| Choice | Rejected | Why |
|---|---|---|
| A total on each host | Totals in the stripes' nodes, which fit any worker | Every round would still cross the hosts' links, and one death would lose a stripe of all shards |
| All totals are flushed together | Each by itself | Each flush is a group, and costs the peer a gradient |
| A late task is detached, and waits until the peer has its group's sums | Dividing the group, as without totals | The finished tasks cannot send again. Moving the late one at once needs a handshake, since the peer's view of what the total has received lags. Each sum's shard set says it exactly |
| A throttled aggregator is replaced | A spare worker lends its arena | Under an rlimit the arena would have to be unmapped |
| The limit is eight tasks a core | Eight shards | A task of 64 small shards exceeded it alone, so 16 tasks made 14 groups. Only the test with real processes showed that |

The first guess was that 404 MiB, with a little more, would hold a total. A pool's only host holds the whole batch, 440 MB. So the total also uses the
142 MB for weights in transit once all have arrived. Steps 1 and 2 have wider sums, and still overflow there.

## Shared memory

| Option | Result |
|---|---|
| The arena itself in shared memory, with no copy | Not built: shared memory seldom has huge pages, and a cancelled attempt reuses it |
| Adding straight from the sender's buffer | Not built: it forces additions of two terms. Those take 0.24 ms, against 0.08 ms a term for eight |
| `process_vm_readv`, with one copy | Not built: Yama forbids it between siblings |
| A staging segment that the receiver reads with one `readv` | Chosen. Nothing is mapped, so the aggregator's memory does not grow with its workers |

Staging and the batches of credits, merges and verifications were not timed apart.

**Totals cost additions.** Attempts drift apart over the rounds, and a large total leaves little room for waiting addends, so most additions have two terms.
A loop for two terms, and a mask instead of a scalar reduction, took one from 232, 239 and 258 µs to 165, 167 and 224 µs with AVX-512. With AVX2 the difference was noise.

**Hashes.** A total's weights are hashed once for all its rounds. Streaming needs two passes besides the one on arrival: the first sum depends on all chunks, and each
later one on a chunk that has been read again. A task of several shards no longer hashes each stage after every shard, since the check after the last one covers them.
