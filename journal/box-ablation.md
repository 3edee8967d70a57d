# Each change's own gain in `box`

All runs are on 32 Zen 5 vCPUs with nothing else running, in three rounds that alternate the variants. Every run
of the native engine ended with the reference's checksum. Figures are tokens a second.

## Engine, transport and preemption

Nine steps a run; three for the torch engine, and five for DDP.

| Variant | Fault-free | `standard` | Own gain, fault-free |
|---|---|---|---|
| The `baseline` tag (from baseline.md, not in these rounds) | 4,960 / 4,810 / 4,809 | 4,267 | |
| Today's code with `--engine torch`: fixed point and codec in C, and the pipelined step | 10,680 / 10,630 / 9,882 | | 2.2x |
| 1bb8490: the native engine | 23,160 / 22,010 / 21,460 | 22,200 / 18,110 / 18,710 | 2.1x |
| 9505c4d: TLS records in batches | 24,220 / 23,420 / 23,670 | | 1.07x |
| Preemption of tasks that lag by 0.2 shards, even quotas and a full-size warm-up | 23,740 / 23,470 / 22,570 | 22,370 / 20,810 / 18,370 | 0.98x |
| DDP | 15,210 / 15,400 / 13,870 | | |

**Wrong guess:** I expected preemption to remove most of the 0.35 s that a step waits for its slowest worker. It
added 5% to the workers' CPU time and 23% to a peer's inbound bytes, and gained nothing without faults.
