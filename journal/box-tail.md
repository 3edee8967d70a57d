# Where a `box` step's time goes

`box` reaches 1.2 to 1.3 times DDP, against a target of 2. This is what the timelines of one run under
`standard` faults show, on the 32-vCPU Zen 5. No change has been tried against it yet.

| Part of a step of 2.6 s without a fault | Seconds |
|---|---|
| A worker's CPU time for its four shards (1.36 s at the speed of an idle machine) | 1.8 to 2.0 |
| The end of the earliest and of the latest of the 28 attempts | 1.8 to 2.1, and 2.6 |
| From the last attempt's end to the complete gradient on every peer | 0.01 to 0.03 |
| The optimizer's pass, which overlaps the next forward pass | 0.10 |

So the all-reduce and the commit are hidden, and two costs remain. Kernels run a third slower when all
vCPUs are busy. And the step waits about 0.35 s for the slowest of 28 nearly equal workers, while the four
peers take another 2.3 cores, for TLS and merging (0.056 CPU-seconds a shard).

Steps with a slow worker took only 2.6 to 2.8 s, because the split of its task fits into that same wait.
In those steps no chunk can finish before 2.3 s, and the whole all-reduce then takes 0.35 s.
