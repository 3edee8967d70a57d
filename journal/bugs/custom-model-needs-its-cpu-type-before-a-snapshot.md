# A custom model needs its first CPU type until it has a snapshot

- **Found by** a model, as a suspicion. `ATEN_CPU_CAPABILITY=default` reproduced it with `examples/custom_model`.
- **Symptom:** at step 2, `export` and a resumed `reference` exit with status 2. At step 17, after the first snapshot, `export` works.
- **Cause:** state 0 is not stored, but made again by the factory, and PyTorch's random values depend on the instruction set.
- **Still open.** No fix was attempted. It needs a snapshot of state 0, which has no record, in restoring, pruning and transfers.
  Accepting other weights would give a model that the logged checksums contradict. Nothing is lost: the first CPU type still reads the directory.
- **Changed:** the error of `export` names the CPU type and the PyTorch version.
- **Tests:** `test_export_before_the_first_snapshot_works_on_another_cpu_type`, which is expected to fail, and
  `test_refusal_of_other_initial_weights_names_the_cpu_type`.
