# Cold workers

The rebuilt pool was first much slower than that of commit 5307996 where each worker is its own machine. The
figures are `pool` with 48 workers and 30 sequences under `standard`, for 6 steps, on 8-core virtual machines
whose speeds differ by up to half. Each is one machine's run, without a reference run.

| Pool | Tokens/s | Slowest step, s |
|---|---|---|
| Commit 5307996 | 2,093, 2,342, 2,577 | 13 to 15 |
| Rebuilt | 1,356, 1,512, 1,535, 1,648 | 25 to 29 |
| With relative costs | 1,924 | 21 |
| Also without silent relays | 3,109 | 11 |
| Also with a warm arena (chosen) | 2,115, 2,172, 2,333, 2,382, 2,541 | 13 to 17 |

The last three rows hold only the runs that ended first, of 4, 10 and 14, so they favour fast machines. Before
the warm arena, 12 of 14 runs had a step of over 18 s after step 3; with it, 2 of 14 somewhat shorter
runs had. The first two changes' own gains are within the noise. One machine ran both the first row and the last: 2,342 and 2,541. A fan-in of 8 showed no gain.

- A worker's first attempt took 2.2 CPU-seconds instead of 1.4, for its page faults. The rebuild had dropped
  the old warm-up as a suspect mechanism. Cold attempts were moved to other cold workers, and every retry
  was cold. A new worker now touches one shard's arena until a job arrives.
- Costs of earlier steps were kept in seconds, and step 1 is twice as costly for everybody. So spares
  seemed slow, and a retry waited for a busy worker. Keeping them relative to their step's median showed
  no gain beyond the noise, and is not kept. The last three rows include it; the pool without it was not timed.
- A straggler that relayed weights delayed most attempts by 3 s. A relay is now replaced after a shorter
  silence than a reducer, since no sums move with it.

`hosts` gained nothing: 5,580 tokens/s, and 54 s instead of 41 for step 1, in one run on other machines.

## Open

**Superseded** by [lone-workers.md](lone-workers.md), and for slow links by [link-probes.md](link-probes.md).

At full size, one run on a Zen 5 that also ran tests gave 5,120 tokens/s, against 10,030 at commit 5307996 on an
idle one. An attempt took 1.9 CPU-seconds, the median one ended at 17 s, and the last at 22 to 28 s. The two
commits have not been run alternately at that size. `slow_link` events remain frequent, although no link is slow.

With relative costs, `test_an_attempt_behind_a_slow_link_moves` picked another victim, and failed. That
weakness does not depend on them: a worker whose link slows 100 times while it still waits for weights is blamed
after its sources, and its attempt may not move. One simulated step took 128 s instead of 9, and others 14 to 27 s.
Adding up a worker's link delays did not help.

With `audit_fraction` 0.01 instead of 0, fault-free goodput at this size changed by a median factor of 1.02 in six
pairs (0.92 to 1.16). On `box` with one peer it was 1.01 in 16 pairs (0.96 to 1.60).
