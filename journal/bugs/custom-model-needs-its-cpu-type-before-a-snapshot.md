# A custom model needs its first CPU type until it has a snapshot

- **Found by** a model, as a suspicion. `ATEN_CPU_CAPABILITY=default` reproduced it with `examples/custom_model`.
- **Symptom:** at step 2, `export` and a resumed `reference` exit with status 2. At step 17, after the first snapshot, `export` works.
- **Cause:** state 0 is not stored, but made again by the factory, and PyTorch's random values depend on the instruction set.
- **Fix:** the first start writes the weights to `data/initial-weights`, and the hash in `identity` verifies them.
- **Wrong guess:** that it needs a snapshot of state 0, which has no record, in restoring, pruning and transfers. Adam's moments are zero, so a plain file does.
- **Cost:** 4 bytes a parameter on disk. Labs with different CPU types still need one export as `init_from` to begin a run.
- **Tests:** `tests/model/test_export_cpu_type.py`.
