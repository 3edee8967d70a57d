# A lab's capacity is a rate

This supersedes the rounds, the filling rule and the estimate of lab-estimate.md. cold-labs.md has later changes.

## Problem

The leader counted rounds of workers, so 187 shards on 200 workers looked as fast as 128, though a lab had 120 cores. At the
target it left out five of 16 equal labs in one step, and four of 15 in another. Each peer received about 80 plans for a step. With
uneven labs, step 1 gave pools of 200 and of 7 workers 105 shards each, and a link of 1,000 Mbit/s was estimated at 146 to 502.

## Reproduction

`tests/support/lab_model.py`, 16 equal labs of 200 workers on 120 cores, 2,048 shards, 12 steps, one seed each, at b4e17e2.

| Link estimates | Labs left out | Steps after the first, s |
|---|---|---|
| As simulated | 1, in three steps | 19 to 23 |
| Exactly 1,000 Mbit/s | 1, in one step | 20 to 23 |
| Drawn from 146 to 502 for each lab and step | **9 or 10**, in ten steps; 4 in the last | 37 to 43; 26 in the last |

So two faults had to meet: rounds made leaving a lab out look free, and a low link estimate made it look useful.

The model's pool is now a queue with a latency of 3.3 s and a rate of cores over 11.7 s, and reports its rate with 2% of noise. That is
15.8 s for 128 shards, where it was 17. **Step times before and after are therefore not comparable; shares and plan counts are.**

## Design

- The pool reports `Throughput`, and `divide_shards` divides. An unmeasured pool has the median rate for each core.
- CPU time cannot see a slow link to the workers, so the timing of whole assignments stays, as the *overrun* over the pool's estimate.
  Its noise filter is the old one. A false verdict now moves an eighth of a lab's shards instead of all of them.
- A link's estimate is the rate at which the pool produces sums whenever short queues pass for full ones: two gradients in an 11 s
  backward pass are about 500 Mbit/s. That is an inference from the arithmetic; the real run kept no queue times. A rate now counts only
  if data has waited for a third of a gradient's time at that rate.
- Pools on fast links are left out only while the others have spare cores.

One seed each. The first row lacks the last fix of the noise filter below, and the second also precedes the link rule and the 8%.

| Case | Result |
|---|---|
| 16 equal labs with the drawn link estimates, 200 steps | No lab is left out in any. One plan a step, and two in four steps. Steps of 18 to 24 s, median 19.8. Two steps repeated a late lab's shards |
| 16, 6, 2 and 1 hosts of 8 cores; 500 shards; 1,000, 1,000, 500, 500 Mbit/s; pools fill in 3 s | Step 1: 320, 120, 40 and 20 shards, four assignments, 41 s against a median of 35. Step 12: 325, 118, 38, 19 |

## What failed

| Attempt | Result |
|---|---|
| A link costs at most its queue delay, on top of a step with all links at the fastest estimate | The fastest estimate was itself 500 Mbit/s. Six labs were left out in two of six steps, so that they could own the chunks |
| A plan changes for a predicted gain of 4% | The slowest of 16 estimates with 2% of noise is 5% late: 20 to 25 plans a step. The threshold is now 8%, like that for leaving a lab out |
| Overruns compared by age | While some labs had finished a step and others had not, samples of different steps were compared. After a slow step 1, two equal labs got 70 and 80 shards. Samples now carry their step |
| The overrun scales only latency and rate | A lab whose link adds 700 s came back with 14 shards. The excess is now also a floor under its time |
| Any four samples above 1.125 confirm each other | Three old samples of a slow lab confirmed a noisy one after its recovery: 112 shards. Samples must now agree within 1.5 |
| The linear estimate for the choice of contributors | For workers that are alone on a core it accepted 120 cores for 128 shards, which is two rounds. That choice now uses the bound for a queue |

## Step 1

**Superseded in part:** [cold-labs.md](cold-labs.md) waits longer for absent members, and delays unmeasured pools.

A lab's shards are one range, and its pool merges their sums, so the range cannot change without cancelling every attempt. Adding an
assignment instead costs a gradient. So the first plan waits until no pool has grown for 2 s, and for at most 30 s. Workers need the weights
first anyway. A mesh of up to 32 cores computes equal shares meanwhile: it has few attempts to lose, and a small model would finish
several steps in 2 s. A lab that connects later is idle in step 1, unless it repeats a late lab's shards.

## A killed peer

Sixteen labs, 3% of noise, a step of 18.2 s. One run for each row, in which five peers die in consecutive steps, at the stated second.
The last is the leader, and the 11 survivors' next step took 23 to 24 s.

| Helpers end within this multiple of the shortest time | 2 s | 7 s | 11 s | 14 s | Leader, 7 s | Helpers |
|---|---|---|---|---|---|---|
| 1.0, before the fix below | 42.9 | 28.0 | 23.7 | 25.1 | 35.9 | All, and repeats |
| 1.1, before the fix below | 29.4 | 25.8 | 29.1 | 24.8 | 34.2 | With repeats |
| 1.1 | 23.9 | 24.5 | 24.1 | 24.7 | 28.4 | 5 to 8 |
| 1.3 | 23.3 | 23.9 | 23.6 | 23.6 | 30.3 | 2 to 5 |
| 1.6 | 24.7 | 24.8 | 24.6 | 24.4 | 30.3 | 1 to 4 |

The default is 1.2. **Wrong guess:** that the shards should spread over all labs. Each helper sends a second gradient, and with 15 of them
every owner's scatter doubles. The fix: an added assignment queues behind its lab's own, but counted as overdue after its own 4 s, and
was repeated. The model does not know that a sum of few shards is narrower.

## What remains

- Probes stay, for labs without any shards. A pool that computes nothing cannot refresh its rate.
- The link rule has not run on real sockets. A slow link whose queues stay short counts as the fastest, until they grow.
