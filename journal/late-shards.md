# Late shards

A reducer can forward a chunk only when every task of its group has delivered it. While one task is
late, the others' sums wait in the workers and the reducers. Dividing the group sends the finished part
on, but the late tasks then cost the peer's link a second gradient of about 400 MB, which is 3 s.

## When to divide

The simulator at full size, one seed. The limit is the time for which the other tasks may be blocked, in
task durations. The figures are the first steps' seconds.

| Limit | 15 hosts, lifetimes of 25 steps | One worker on each machine |
|---|---|---|
| 0.25 | 36, 30, 26, 31, with 0.75 to 2 GB into the peer | 131, 56, 31 |
| 1 | 34, 30, 29, 33 | 91, 39, 43 |
| Never | 34, 30, 29, 28 | 79, 38, 39 |

On real hosts the limit of 0.25 collapsed. Each division added to the backlog on the peer's link, which
blocked more tasks: 89 groups, 71 divisions, over 6 GB received, and no step in 95 s.

Never dividing is not live: a task without a worker could wait for workers that wait for it. So a group
is divided at once in that case. Otherwise it waits two task durations for each existing group, and is
never divided while the peer's link is the limit. `hosts` with 128 sequences then divided no group.

## Without spares

**Superseded** by [core-scheduling.md](core-scheduling.md), which counts cores instead of workers.

With 200 sequences on 200 workers, the scheduler moved eight stragglers' attempts on account of one idle
worker, and they waited 16 s and more for others. Now each queued task claims a spare, and a launching
worker is expected to be as contended as the busy ones. Steps 2 to 4 went from 53, 53 and 41 s to 42, 47
and 35 s, and step 1 from 76 to 91 s, in one run each. The roofline is 21 s. The median attempt ends
there, and the rest is the stragglers' and the dead workers' shards, for which no worker is free before.

## Short lifetimes without relays

At a cap where no relay holds a stripe, every attempt reads the weights twice from the peer. If workers also
live for less time than that takes, attempts advance only by checkpoints. One such simulated pool, with 10
shards and lifetimes of 54 s, took 655 to 2,332 s a step. The scenario had assumed relays when it set those
lifetimes, and four of 10,010 seeds exceeded the stall limit. The cause is in
[bugs/small-cap-retries-never-advance.md](bugs/small-cap-retries-never-advance.md), and the scenario has those lifetimes again.
