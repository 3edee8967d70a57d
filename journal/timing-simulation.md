# Predicting step times with the simulator

## Problem

The full target, 16 pools of 200 workers on the 355M model, needs more machines than we can get. The
roofline formula knows nothing of stragglers, relays or credit. The simulator runs that code, but its toy
model and its links, each with a rate of its own, say nothing about time.

## Design

Real payloads would be 2 TB a step. So every tensor, memory budget and link rate is divided by one factor,
and a host's links share one rate in each direction. Sums are random integers through the real codec, so
they widen as real ones do. Compute takes the time of the real FLOPs.

## Calibration

| `lab`, simulated steps in s | 56 chunks | 112 chunks |
|---|---|---|
| The pool before its tuning on separate machines | 53.3, 52.5, 54.6 | 51.9, 51.0, 40.2 |
| After it; measured mean 28.2 | 30.8, 32.8, 29.5 | 26.5, 24.8, 27.5 |
| CPU seconds for those five steps | 79 | 152 |

The first row is probably an artefact: that pool limited its stripes by the model's number of values, which
the miniature shrinks, so it would build one tree. A link-bound pool no longer does. The limit still applies
to a pool that is not link-bound, so the prediction is likely to be pessimistic there.

Fewer chunks make each hop slower, which happens to stand in for the CPU cost of transfers that is left out.
56 is 10% above the measurement and 112 is 7% below. 56 was chosen for its cost, since the target with 512
sequences still takes 20 CPU-minutes for four steps. On `wan` it is 7% above the measurement.

The first test of it failed because the roofline assumed direct fan-in for small pools, while the pool code
switches to relays behind a slow link: 8 s against a "lower bound" of 24 s. The roofline was corrected.

## One process for each pool

The target with 3,200 sequences did not end in 46 minutes. One of its pools alone takes 80 CPU-seconds, with a flat profile:
a quarter is the weight relay's update, and no function has over 8% of its own. That showed nothing quadratic and no livelock, but
without spares its steps took 71 and 39 simulated seconds. Each pool now runs in a child process, in lockstep with the peers
every 50 ms. 512 sequences take 2 minutes, and 2,048 take 3.4, each beside another simulation on 32 cores. 3,200 takes
5 minutes for two measured steps. This change also removed a delay between a peer and its own workers, which had been a share of the peers' round trip.
