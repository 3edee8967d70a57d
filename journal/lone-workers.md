# Workers that are alone on a core

## Problem

`pool` was at 0.87x of commit 5307996, and the target is 1.1x. It was missed until [the engine became faster](#with-the-present-engine): three alternating pairs gave
0.72x, 0.93x and 0.88x at 6f03119 ([figures](earlier-figures.md#pool)), and 0.82x, 0.85x and 0.91x at cae94c8.
The diagnoses below come from `python -m benchmarks.timeline`
on a quarter of the pool: 48 workers and 30 sequences, on a Zen 5 whose load from other work varied between 6 and 70.
They are single runs under `standard` with seed 1, and only the last row was compared with the reference.

| Pool | Failed paths a step | Steps after step 2, s |
|---|---|---|
| Commit 5307996 | | 11.1 to 11.5 |
| b48e0c8 | 120 to 1,515 | 38 to 129 |
| Probes dial the preceding machines of the ring | 12 to 91 | 26 (one step) |
| Also no timeout for a dial that has connected (9628668), two runs | 0 to 2 | 14 to 43 |
| Also the four scheduling changes (6f03119); 5307996 then took 12 to 14 | 0 | 15 to 23 |

## False verdicts of unreachability

Machines join at the end of the ring, so all of them dialled the first two. A TLS handshake on a busy 1/8 core outlasted
the probe's timeout, while the control, one echo on an open link, was prompt. Each false verdict moved all dials to the
next machine, and took the reducers' roles away. The first guess, that the hot spot was the whole cause, was wrong.
The kernel completes a TCP connection without the process, so that is now the evidence for an empty probe.
A path that connects and then drops everything is left to the probes with a payload.

## Scheduling

These four were timed only together. Each has a test in `tests/pool/test_lone_workers.py`, and all four fail with them reverted.

| Observation | Change |
|---|---|
| A retry waited 3.6 to 5.6 s beside idle spares, probably for finished workers whose sums waited for that retry. Each reconciliation divided it again, into up to 30 parts | With a healthy lone spare, a retry waits for no busy lone worker and no launch |
| Up to four healthy attempts moved at 3.1 s, also without faults. Their first cost sample was twice the median | During the forward pass, a sample under three times the median does not raise a lone worker's cost |
| Some retries were not divided. A server counts as 1.25 times slower, and the limit was 1.2 | The limit is 1.3 |
| A step took 17.5 s instead of 12 after a reducer's death. Placement prefers a computing worker to an idle one with a node | An attempt on a lone core counts as one node |

## The slow first step of `outbound`

Step 1 took 101 and 171 s with one aggregator, and the first belief was that no fault had hit it. Faults are counted only over
the measured steps, and their draw depends on the seed and the directory. The default directory and seed throttle the aggregator
in step 1. At a tenth of a core it was as fast as a typical worker, so it kept the traffic of 48 of them.

It is now compared with the other aggregators and with its quota. With a seed that throttles it, step 1 took 129 s before and
38 s after, in one run each; the peer then carries that step's traffic. The only relay also keeps its role through a short silence.
A second guess, that such flapping caused the 171 s, was wrong.

## Bytes and relays

These are single quarter-size runs on a Zen 5 at a load of 60 to 200, so only the bytes and the order of events are reliable.

| Observation | Change | Result |
|---|---|---|
| Two moves of one shard counted as two losses, and its three parts sent 100 MB of boundaries to the peer | Only deaths count | 77 to 59 MB in a step, with different kills |
| A retry's work assumed a boundary right above its chunks, so healthy parts looked late and moved | Reports name the boundary's stage | Not measured alone |
| A throttled worker fetches weights for the whole step, so it started a round of echoes every 1.5 s | A flow with a throttled end starts none | 57 to 47 MB in, 27 to 17 MB out, with fewer kills |
| The newest worker filled each vacancy in the relay trees. It had no deltas, and the last attempts waited 3 to 8 s for weights | Lone relays need the previous weights and no missed report. A vacancy is filled from its stripe | With the next row, a median step of 13.8 s instead of 17.2 |
| A throttled worker's first report took 2.5 to 4 s | An attempt without progress moves after one missed report | Moves at 0.7 to 1.4 s. At first the retry returned to the same worker, which now counts as a task late |
| Three parts for each straggler left too few idle reducers | Two parts if they end on time | Not measured alone |

## Full size

Zen 3, `standard`, seeds 1 to 3, alternated, with `--steps 2 --warmup-steps 1 --step-seconds 50`. `outbound` ran once, with seed 3
and four aggregators. It equalled the reference, and the three `pool` runs of cae94c8 had the same checksum.

| | Tokens/s | Slowest step, s | Peer in, MB a step | Out | Worker CPU s a shard |
|---|---|---|---|---|---|
| `pool`, 5307996 | 2,658 / 2,599 / 2,714 | 51 / 51 / 49 | 50 | 62 to 68 | 6.1 to 6.2 |
| `pool`, cae94c8 | 2,192 / 2,210 / 2,470 | 65 / 66 / 56 | 112 / 59 / 57 | 15 to 18 | 6.6 to 6.8 |
| `outbound`, cae94c8 | 2,727 | 48, and 77 for step 1 | 57 | 19 | 6.2 |

With `--context-length 256`, whose steps are as short as Zen 5's, f82766f reached 0.73x to 0.76x. That was before the last four rows above.

## CPU time

The engines of both commits take equally long, with AVX2 and with BF16. Without faults, 24 workers on Zen 5 used 1.84 CPU-seconds
a shard against 1.89 at 5307996, in one simultaneous pair. A `perf` profile of a computing worker, in ms a step:

| Engine | Python | Kernel | OpenSSL | BLAKE3 | Zstandard | libc |
|---|---|---|---|---|---|---|
| 805 | 144 | 119 | 60 | 59 | 39 | 38 |

No item is large enough to take transfers from 39 to 47% of the CPU time to 25%, and none was changed.

## What remains

- **Late retries are most of the loss.** In five of six full-size steps a retry ended last. Three began at 29 to 36 s, in the backward
  pass, and used 3.3 to 4.2 of a shard's 5.8 CPU-seconds. The step without one took 49.9 s. The cause was not established. Two candidates:
  a holder has room for only three boundaries at 512 MiB, and `_MAX_PART_DELAY` is relative, so a short retry is not divided
  between one free spare and reducers.
- One run still received 112 MB a step. Two deaths in one task would explain that, but its counters were not kept.
- The median attempt takes 5.8 to 5.9 CPU-seconds on Zen 3, against 5.5 to 5.6 at 5307996, so 1.1x is out of reach even without a tail.
- At 512 MiB a relay has 3.8 MB for a stripe whose deltas take up to 4.3 MB, so a late requester gets some chunks whole.
- A probe with a payload still fails now and then between busy workers of 1/8 core, and takes a reducer's role.

## After canaries

50 workers and 32 sequences under `standard`, seven steps, with 5307996 running at the same time on a Zen 5 at a load of 35 to 55. No run was compared with the reference.

| Code | Seed | Tokens/s | 5307996 | Ratio |
|---|---|---|---|---|
| Before | 1 | 2,685 | 3,151 | 0.85 |
| With the first three changes below | 1 | 2,797 | 3,175 | 0.88 |
| | 2, with 10 kills against 7 | 2,250 | 2,925 | 0.77 |
| | 3 | 2,353 | 2,833 | 0.83 |

| Observation | Change |
|---|---|
| A canary costs 2% on average, but 1.5 s on one worker, and the step waited for that worker | A worker reports its canary, and a spare gets the task |
| Retries after a late death took 4.1 and 5.5 s, undivided. `_MAX_PART_DELAY` was the cause, as suspected above | A server's delay counts in proportion to the work. A retry at 96% then took 1.9 s in three parts |
| Each boundary hashed its stage a second time | It shares the check of the stage's sums |
| A relay that took over from a slow one had dropped the earliest deltas | It keeps all deltas. With 32 workers, one run each: 83 whole chunks in three steps and 1,585 tokens/s before, 30 and 1,674 after |

**Two causes remain, of about equal size.** An attempt takes 0.1 CPU-seconds more than the 1.05 to 1.2 of 5307996: by `perf`, 0.04 for decoding deltas, 0.04 for further hashes of the
weights, and the rest for Python and TLS. Those buy a quarter of the peer's outbound bytes, and the detection of changed weights. And a throttled relay is found only after
0.7 to 1.8 s, so its workers wait up to 2.6 s for their first chunks. Sending them to the peer would triple its bytes.

## With the present engine

A fifth of the pool ran alternately with 5307996 on six Zen 3 cores, at a load of 30 to 140 from other work, with seeds 1 to 3:
`--parts standard --workers 40 --sequences 26 --steps 3 --warmup-steps 2 --step-seconds 50`. Commit b89b7069 equals the reference; 5307996 was not compared with it.

| | Tokens/s | Worker CPU s a shard | Peer in, MB a step | Out | Kills |
|---|---|---|---|---|---|
| 5307996 | 610 / 610 / 602 | 5.5 to 5.6 | 36 | 62 to 65 | 1 / 0 / 0 |
| b89b7069 | 798 / 894 / 827 | 3.8 to 4.3 | 43 | 16 to 17 | 2 / 0 / 0 |

That is **1.31x, 1.47x and 1.37x**, which is about the ratio of the CPU times. So the gain is an attempt's, and not the pool's. Transfers took 21% of the workers' CPU time.
The full size and Zen 5 were not run again.
