# Workers that are alone on a core

## Problem

`pool` was at 0.87x of commit 5307996, and the target is 1.1x. **It is still missed**: three alternating pairs gave
0.72x, 0.93x and 0.88x ([figures](../docs/benchmarks.md#pool)). The diagnoses below come from `python -m benchmarks.timeline`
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

These four were measured only together, and have no tests of their own.

| Observation | Change |
|---|---|
| A retry waited 3.6 to 5.6 s beside idle spares, probably for finished workers whose sums waited for that retry. Each reconciliation divided it again, into up to 30 parts | With a healthy lone spare, a retry waits for no busy lone worker and no launch |
| Up to four healthy attempts moved at 3.1 s, also without faults. Their first cost sample was twice the median | During the forward pass, a sample under three times the median does not raise a lone worker's cost |
| Some retries were not divided. A server counts as 1.25 times slower, and the limit was 1.2 | The limit is 1.3 |
| A step took 17.5 s instead of 12 after a reducer's death. Placement prefers a computing worker to an idle one with a node | An attempt on a lone core counts as one node |

## What remains

- The median attempt takes 5.8 to 6.1 CPU-seconds on Zen 3, against 5.4 to 5.6 at 5307996. It ends at 48 to 50 s instead
  of 45 to 46, so 1.1x is out of reach even without a tail. On Zen 5, transfers are 41% of worker CPU time without faults.
- Stragglers move after 1.1 to 5.9 s on Zen 5. Commit 5307996 hedged nearly all of them at 0.7 to 1.3 s.
- Every late retry is divided, so a step of the full pool has 12 to 22 extra attempts. Workers use 7.0 CPU-seconds a shard instead of 6.0.
- Faults raise the peer's inbound traffic from 42 MB a step to 67 to 73 in the small pool, although each step has one group.
  The cause was not found. Retries' boundaries and loaded checkpoints are the first things to count.
- In `outbound` with one aggregator for 48 workers, step 1 took 101 and 171 s, largely in waits for the aggregator's
  weights. The five measured steps of the first run took at most 13.9 s; the second run was stopped after step 4.
