# The end of a step

## Problem

Timelines of `box` and `pool` show the all-reduce and the commit hidden behind compute. What is left is
the wait for the last attempt. In `box`, 28 equal tasks of four shards ended between 1.8 and 2.6 s. The
spread is hardware: with all vCPUs busy, a loop of `VDPBF16PS` runs at 265 to 360 GFLOP/s depending on
the vCPU, and at 186 while the host puts two vCPUs on one core. In `pool`, a death early in the backward
pass ended the step 1.8 s after the median attempt.

All runs are on 32 Zen 5 vCPUs, whose speed drifts by 10% within minutes.

## One late shard

**Superseded** by threads ([core-scheduling.md](core-scheduling.md)), and by division without assistants ([lone-workers.md](lone-workers.md)). Assistants [deadlocked](pool-stall.md).

| Design | Time for a whole shard | `pool`, step end after the median attempt |
|---|---|---|
| Handover: one spare resumes the top quarter, a second repeats the forward pass and takes over (up to 9505c4d) | 1.0, or 0.8 after a death in the head | 0.9, 1.8, 1.8 s (1 to 2 deaths of computing workers a step) |
| Division: up to three spares each skip the others' weight gradients (8bf39b1 to df4f898) | 0.70 to 0.76 | 1.5, 1.3, 0.9, 1.6, 1.9 s (0 to 4 such deaths) |
| Assistants: the same, added to any late attempt, which keeps running (chosen) | 0.70 to 0.77 | See earlier-figures.md |

I expected division to halve the tail. On these few steps it equals the handover. It was kept because it
needs no saved activations (2 MB a stage), no message between spares and less code, and because
a restart that skips delivered chunks' weight gradients took 0.73 of a simulated shard instead of 1.

The first split gave the weight gradients 45% of the backward pass. The upper spare then always ended
last (0.82 against 0.74 CPU-seconds, 1.07 against 0.95), so it is 54%.

Division only happened when a retry started. Without spares that is the moment when the first worker
becomes idle, and alone. Assistants join whenever workers are free. With 200 sequences on 200 workers
they ended by 19.3 s, where late attempts had run to 20-25 s, but the median step fell only
from 24.7 to 24.0 s (four steps each). The trees then still had to merge every chunk, at 1/8 core, and
lost up to five reducers meanwhile.

A later run of five steps took 21.2 s against 13.4 s without faults. Its timeline shows why a pool without spares
cannot do much better. Stragglers are found at 1.25 s, but their replacements start at 6 to 9 s, since a launch
needs 5 s at 1/8 core. The first workers become idle at 10.5 s, and as assistants end at 16 to 17.5 s. The
rest goes to retries of later deaths, and to resending sums when one of 147 reducers dies.

No number of assistants gets below 0.64, the forward pass and the input gradients. Beating that needs a
pipeline of the late shard across busy workers, which was not built.

## A late task of several shards

Division does not help here: four shards on six idle workers leave two undivided. With preemption, the slowest
task saves every boundary near the end, and is cancelled once idle workers would finish its shards 1.2
times sooner. A resumed shard takes 0.05 to 0.25 s. It costs the peer about 45 MB a step in `box`, a fifth
more inbound traffic. It gained nothing, and was removed ([box-ablation.md](box-ablation.md)).

Two smaller faults showed in the same timelines, and were fixed in that commit. With 29 shards, seven
workers got 5, 5, 5, 5, 5, 4 and 0, so the step waited for the slowest of five long tasks. And a new
worker had touched only one shard's part of its arena, so its first task took 2.8 s instead of 2.0.

## A straggler that slowed the next step too

A pool reported the median of its finished and its visibly slow attempts. In a pool of two, one
straggler was that median, the leader left the pool out of the next step, and a simulated step took 2.6 s
instead of 1.4. An attempt that keeps pace now counts with the previous step's time.
