# Two open steps on sixteen real labs

## The question

Do the exchange and the planner hold with 16 real peers, through a killed peer and a slowdown of all links? Four labs miss their ratios to commit 123f9b9, and
[four-labs.md](four-labs.md) says why. They cannot answer this: a chunk here waits for the slowest of 16 pools, an owner merges 16 sums, and a peer has 60 streams.
The simulator has no TCP, no GIL and no stolen time, and one machine holds three full-size peers.

The machines' CPU is known only once they run. With AVX2, twelve steps of 4,096 sequences exceed the core-hours that are left, so that case uses 2,048.

## The answer

They were Zen 5, so the run had 4,096. The source was that of commit 6a04ec15. **The exchange and the planner held, and the speed target is missed:** 174,400 tokens/s against 200,000
([figures](../docs/benchmarks.md#sixteen-labs)). Commit 4b93719 had [82,380](sixteen-labs.md), with half the batch on other machines. Every step had one plan, except the two that were open at the kill.

## Where the time went

With two open steps, a step lasts half of its latency. These are seconds from a step's start at the median peer.

| Step | Median lab: its median attempt ends | Its sum is at its peer | The slowest lab's is | The gradient is complete | Commit |
|---|---|---|---|---|---|
| 5 | 15.5 | 25.0 | 41.2 | 43.9 | 48.1 |
| 6, with the kill | 17.7 | 28.8 | 48.9 | 54.1 | 58.0 |
| 7 | 19.3 | 32.9 | 43.5 | 48.0 | 50.9 |
| 8 | 18.3 | 25.7 | 40.3 | 44.7 | 47.7 |
| 9 | 22.7 | 33.4 | 51.9 | 55.5 | 58.8 |
| 10 | 16.4 | 24.6 | 47.0 | 49.1 | 53.9 |
| 11 | 17.9 | 23.9 | 37.0 | 38.5 | 41.5 |
| 12 | 18.5 | 24.9 | 36.4 | 42.7 | 46.4 |
| 14, at 200 Mbit/s | 14.9 | 22.3 | 33.4 | 67.2 | 70.2 |
| 16 | 15.0 | 22.7 | 29.2 | 62.4 | 65.8 |

1. **The slowest of 16 labs is 11 to 22 s behind the median one.** Five different labs were the slowest in steps 5 to 12. One of them was so four times, each time with more shards than the mean.
   The last sum followed the last attempt by 0.5 to 9 s, so most of that tail is late attempts.
   The exchange adds only 2 to 6 s after it, and the evaluation and the vote 3 to 5. Without this tail, the latency would be about 35 s, and a step within the target.
2. **At 200 Mbit/s the links set the pace.** A peer sends about 890 MB a step, of which the weights for its pool are about 200. The rest needs 28 s, and a step took 32.4.
3. **Step 1 took 90 s.** Its sums are wide, and one pool delivered them 27 s after the median one.
4. **The killed peer's lab computed nothing in steps 6 to 9.** The peer restarted as step 6 committed, and needed 41 s to fetch and apply three steps. Steps 8 and 9 had begun by then.

Of the hosts' core time in steps 5 to 12, 58% was useful, 25% idle and 3% stolen. The rest went to aggregators, tunnels, launches and lost attempts.

| Untried | What it addresses |
|---|---|
| An idle lab repeats the last shards of a late one | Item 1, at the price of a second sum for every chunk |
| A pool repeats a late attempt on another host sooner | Item 1 |
| A third open step | Item 1, but it needs more tokens and another weight version on each host |
| A restarted peer's pool takes the weights from another peer | Item 4 |
