# Ablations of the pool's scheduler

## Problem

The pool was rebuilt around cores, and several mechanisms were each added for one observed step. Some might have become
unnecessary.

## Ablations

Pool seeds 1000 to 1249 at 368be0c, each mechanism disabled by itself. No seed failed in any variant. The change is that of the
simulated time, over the seeds in which it changed at all, with its standard error.

| Disabled | Seeds changed | Change | Worst seed | Decision |
|---|---|---|---|---|
| Replacing a throttled worker if there is no spare | 88 | +10.6% ± 1.6 | 2.51x | Kept |
| Counting pending launches as capacity | 2 | +3%, +30% | 1.30x | Kept |
| Repeating overdue launches | 43 | +1.5% ± 1.5 | 1.51x | Kept, for the worst case |
| Dropping sums that a node holds, to start an attempt | 17 | -0.5% ± 1.5 | 1.14x | Kept, see below |
| A queued retry joins the group that is forming | 18 | -2.0% ± 2.2 | 1.18x | Undecided |
| Giving servers an attempt last | 82 | -1.0% ± 0.8 | 1.27x | Undecided |
| Preferring a retry's own host | 9 | -2.5% ± 4.6 | 1.26x | Undecided |

These seeds have at most 16 workers and two shards a worker. Dropping held sums matters only beyond that: with 36 shards on three
hosts of four cores and seven workers, a step took 39.2 s ± 0.2 with it and 41.2 s ± 0.3 without (24 seeds, at e5cff73). Before that
commit the same pool was 9% *faster* without it (six seeds), so the first result nearly got it removed.

The three undecided ones gain nothing here. They save traffic or CPU time on hosts of eight cores, of which the seeds have
few, so they stay until a run on real hosts has compared them.

## A paused aggregator

The test's bound went from 1.45 to 1.5 steps when a change moved the simulator's random draws. The pause itself costs one timeout:
1.26 to 1.28 steps on three seeds without job stalls. In the test's seed, a job of the replacement also stalls for 2 s, which gives
1.46. A second test therefore demands 1.35 without stalls.

Halving the timeout for an aggregator that is fetching would save about 1 s. It was not built: a real peer's event loop can lag by
about that timeout at the start of a step, and each false replacement makes a worker copy all weights.
