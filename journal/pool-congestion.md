# Congestion control within a pool

**Problem.** On [four real labs](four-labs.md), one of a pool's 15 stripes often crawled to its peer at 1 to 2 MB/s for ten seconds, while the other hosts were idle.
The whole mesh waited for it. Some of these ended with the verdict that a healthy host had a slow link.

| Runs | Pools' steps | Those whose last stripe ended over 4 s after the median one | Longest lag, s | Verdicts |
|---|---|---|---|---|
| Five with the machines' default, BBR | 156 | 28 | 17.5 | 10 |
| One with CUBIC for all connections | 24 | 0 | 3.3 | 0 |

That run had been read as showing no difference, since the [GIL](gil-convoy.md) limited its steps too.

Two mechanisms fit, and neither was observed directly, since the hosts' sockets were not recorded. BBR sizes its window by the least round trip, here 2 ms,
while the flows between labs keep a queue of 100 ms before the peer: four segments of 60 kB then give 2.4 MB/s. And after heavy loss, BBR holds a supposed policer's rate for 48 rounds
([wan-traffic.md](wan-traffic.md)).

| Option | Outcome |
|---|---|
| Segments of 8,960 bytes, as between members | Not built. It would cure only the second mechanism, and costs these machines' tunnels 1.9 times the CPU time |
| Moving a late stripe sooner | Not built. Every move repeats traffic, and the new flow has the same risk |
| **CUBIC on a pool's connections, where the default is BBR** | Chosen. It is what a default Linux has. Reno stands in where a user may not select CUBIC |
