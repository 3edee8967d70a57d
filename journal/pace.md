# Naming what sets the pace

## The problem

The five phases divide the time between commits by what a peer waited for last. With two open steps that misleads: a pool that computes
during the previous step's optimizer pass gets almost no time. In one run, `pool` had 20% and `optimizer` 56%, although pools took 65% of each step's latency.

The step time is at least max(hosts' busy time, WAN time, peer CPU time, latency / open steps). So the first three are measured, and the last is what remains.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where does the verdict come from? | The planner's model: it would confirm its own errors | Counters of each lab, in heartbeats |
| When are hosts busy? | While a pool has an assignment: with two open steps that is nearly always | When their cores are not idle |
| When is a link busy? | While it has a backlog: a slow receiver's CPU causes one too, and samples miss short steps | Bytes over the measured capacity |
| When is a peer busy? | The process's CPU time: one saturated thread is a quarter of four cores, and a contended peer gets little CPU time | The busiest thread's time on a core or in the run queue. A job thread reads it, since each read releases the GIL |

## Check

Three real peers in network namespaces, on three cores of a loaded machine. Muon, the delay, 14 steps and one run for each planted bottleneck.
The shares are those of the busiest lab.

| Planted | Verdict | Hosts | WAN | Peer |
|---|---|---|---|---|
| Workers of 0.2 cores | hosts | 100% | | 22% |
| 25 Mbit/s, 24 sequences | WAN | 45% | 100% | 26% |
| The same with 96 sequences | hosts | 89% | 72% | 21% |
| A wide model, 3 short sequences | peer CPU | 5% | | 81% |
| A round trip of 320 ms | latency | 15% | | 26% |
| 3 Mbit/s | latency | 12% | 57% | 9% |

I expected WAN for the last. But its links were idle for much of the time, in delivery timeouts and elections.
That run also showed that `optimizer` included the waits for the previous commit and for the proposal, up to 49 s for a pass of 0.1 s. They are now `queue` and `commit`.

Hosts whose cores other processes take look idle. They are named only if pools take 80% of the latency.

## A lab that is slowed from outside

Three labs with a quarter of a core each and 96 sequences; eight samples, 6 s apart, in one run of each case.

| Fault in one lab | Before | Now |
|---|---|---|
| Its worker is stopped for 0.5 s of every 0.6 s | A healthy lab's hosts, or nothing | That lab, in the six samples whose 20 steps had the fault |
| Its peer is stopped for 0.8 s of every 1.6 s | "latency" | That lab from the third sample on, with 34 to 49% |
| None | No such finding | None in eight samples |

**Wrong guess:** that the slowed lab would be the last pool. Plans give it few shards, so it was last in 2 and 9 of 30 steps. What shows the fault is its idle
cores beside the others' busy ones. A stopped peer leaves nothing in `schedstat`, so it measures the delay of its own timer.
