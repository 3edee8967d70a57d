# Tests that had been loosened after a failure

A review of the history, by a model, listed tests whose bounds were widened after they failed. Each ran again in its strict form.

| Test | Finding | Now |
|---|---|---|
| The attention gradient, at twice the tolerance | No fault of the kernel. 3 of 3,360 short bf16 shapes exceed the first bound, by up to 7%, and PyTorch's bf16 kernel has the same error in them. It comes from the rounded output, which is an input of the backward pass | The float64 reference takes that output too, and the tolerance is half of the first. The largest error in 11,392 draws was 37% of it |
| `test_cores.py`, without a bound on attempts | A last shard without a worker joins another task, by design | The exact number of attempts is asserted |
| A host that is killed whole, with moved attempts that resume | No attempt moves any more, in ten seeds | The first assertion |
| A replaced aggregator, at 1.5 steps | A later commit had already tightened it to 1.35 | Unchanged |
| The planted bugs `ignore_accepted_records` and `prune_before_snapshot_is_durable` | Random faults needed 60 or more seeds, and up to 570 s | A directed fault shows each, and passes without the bug: 60 of 60 seeds, in about a second each |
