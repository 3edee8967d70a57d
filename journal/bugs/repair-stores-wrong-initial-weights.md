# The repair of `data/initial-weights` stores other weights (open)

- **Found by** an independent tester (a model).
- **Symptom:** a factory has a module-level generator, and a bit of that file flips before the first snapshot. The peer resumes with the right checksums, but writes the factory's
  second result, and `verify --recompute` exits with status 2. Before the run began with the first result, that peer refused to start.
- **Cause:** the replay changes the recovered weights, so `_store_initial_weights` calls the factory again.
- **Not built:** writing them before the replay. A running peer's restore uses that path too, where a full disk would end it. No step is wrong, since a reader checks the file's hash.
- **Test:** `test_repair_of_the_initial_weights_stores_the_first_result` is expected to fail.
