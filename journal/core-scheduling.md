# Scheduling cores instead of workers

## The problem

A host of `hosts` has 8 cores and 13 or 14 workers. The scheduler counted workers, and an attempt had one thread. With
128 shards on 120 cores, eight shards shared a core or started late. A retry then ran on one core for a whole attempt
while the other 119 idled. With 200 shards, every worker ran at once, and no spare was left.

## Method

`hosts` under `standard`: 355m on 15 hosts of 8 Zen 5 vCPUs. A figure is the mean of steps 2 to 7 of one run, unless
steps are listed. Runs of one commit differ by up to 2 s, so smaller differences prove nothing.
[earlier-figures.md](earlier-figures.md#hosts-and-target) has the runs of commit 8f1b8cc.

## 128 shards

| Design | Step, s | Kept |
|---|---|---|
| Commit b4e17e2, two runs | 21.2, 21.2 | |
| One queue at the peer, a rate for each CPU set, about one attempt a core, one thread each | 24.0 | Yes. Alone it is slower, since the last eight shards have no more cores than before |
| Also threads for idle cores, more threads than cores for a late attempt, and checkpoints on the attempt's host | 22.2 | Without the excess threads |
| Instead of excess threads, the most advanced attempts pause for a late one | 18.8 | Yes |
| Also a 0.2 ms switch interval for Python's threads, on the peer and the aggregators | 20.6, 21.0 | No: attempts started about 1 s later. One host was degraded in these runs |
| Also the wall-clock time of attempts in a set's cost | 19.4 (three runs) | Yes. By CPU time alone, the degraded host got full work, and ended 3 s late in each step |

Excess threads gained little. An attempt's threads meet after every kernel, so each waits for the one that the
operating system has descheduled. Pausing gives the late attempt whole cores, and costs the others only slack.

Threads cost CPU time: 37% more at eight ([engine-threads.md](engine-threads.md)). So an attempt gets a second thread
only when a core would idle. Running all attempts with several threads, in turn, was not built. It would shorten each
retry, but lose that share of every shard.

A checkpoint on the attempt's own host is a copy into shared memory, and a remote one passes through two TLS
connections. The local one is lost with the host. That is rare, and the retry then has threads.

## More shards than cores

A host must release the sums of one round of attempts before its memory can hold those of the next. A reduction
group is the set of attempts whose sums are added and sent together. 480 shards:

| A group forms | Steps 1, 2 and 3, s | Groups a step |
|---|---|---|
| Whenever an attempt finishes or blocks | 176 | 25 |
| Once for each round | 109, 86 | |
| The same, and an aggregator lends its unused accumulation budget | 104, 74, 67 | 4 |
| Once at most a quarter of the earlier round's attempts still run | 100, 69, 64 | |

Running totals that stay on each host until the last round would send one group. They were not built: a lost
aggregator would lose all rounds of its host.

With 120 workers, and so no spare, the step fell from 26.2 to 22.9 s when a task could take one more shard instead of
waiting for a worker.

## Fewer shards than cores

With 32 shards, steps took 11.4 to 12.8 s, after two faults were fixed:

- An attempt that was blocked on its transfers counted as no load. Its host looked free, and 25 moves a step went there.
- A throttled spare became the root of a stripe, and the step took 18 s. An idle worker now measures its share of CPU time.

Workers that are alone on a core cannot use threads. Spares divide a late shard instead: [lone-workers.md](lone-workers.md).

## What remains

**Superseded:** [sixteen-labs.md](sixteen-labs.md) has the account of a later commit, at which one lab took 16.5 s a step.

| Part of a step with 128 shards | Size |
|---|---|
| From the commit until attempts compute: the peer's event loop, and relays of the delta at about 66 MB/s | 1.3 to 2.5 s |
| An attempt | 10.2 to 11.5 CPU-seconds; 7.1 to 7.7 with int8 |
| The aggregator and the network tunnel, during the backward pass | About 2.4 of a host's 8 cores |
| The last sums over the peer's link. The peer's event thread is 97% busy meanwhile | About 4 s |

The timing simulation did not guide this work. With 15 hosts it is slow, and its miniature's coarse chunks make it
pessimistic.
