# A model with several compiled blocks was refused

- **Found by** an independent tester (a model).
- **Symptom:** the first start refused three `torch.compile` blocks of one class with different settings.
- **Cause:** PyTorch compiles eight variants of a function and runs later ones eagerly, with other bits. The checks call
  stages in several modes, so a result depended on the process's earlier calls.
- **Fix:** from numerics version 4, `torch.compile` uses the `eager` backend in a stage, so every variant has the uncompiled bits.
  The first fix [broke `torch.cond`](control-flow-loses-gradient.md).
- **Rejected:** a higher limit alone. PyTorch also generalizes shapes and constants according to earlier calls.
- **Cost:** such stages lose the compiler's speed, and no longer need a C++ compiler on workers.
- **Test:** `test_compiled_stage_runs_eagerly`.
