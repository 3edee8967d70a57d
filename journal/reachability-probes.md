# Ending a verdict of unreachability

**Superseded** by [link-probes.md](link-probes.md).

## Problem

A worker that two others could not connect to was never dialled again, so the verdict outlived the
cut. In the simulator, aggregators stayed unreachable after a cut between hosts had healed, and the
peer kept sending a copy of the weights to each host.

## Options

All figures are simulated. A step takes 8 s; 8 workers and 2 aggregators are on two hosts that are cut
from each other for good.

| Option | Steps 31 to 60 | After the cut has healed |
|---|---|---|
| No expiry (b4e17e2) | 240 s | The verdict stays |
| Expiry after 16, 64 and then 256 timeouts | 320 s | Waits for the expiry |
| Chosen: background probes | 240 s | The second step is normal |

Expiry was the first guess. It tests the address with real weights and sums, so each expiry delays a
step. Every worker of a host takes the aggregator's role in turn and gets a verdict of its own, which
multiplies the cost.

A probe is a dial that nothing waits for. The probers are the workers whose dials failed, because a
cut may affect only them. A prober that dies or falls silent is replaced, from its own memory domain
if possible. With 48 workers on 8 hosts, all cut from each other for five steps, the first step after
healing took 27 s and the second 9.6 s, as before the cut, with the peer's traffic back from 8 copies
to 1.

## Not solved

Finding a cut is as slow as before: 160 s are lost over the first 25 steps in the small pool above.
Two failed dials from one host suffice, so one isolated host can make every aggregator count as
unreachable until its cut heals.
