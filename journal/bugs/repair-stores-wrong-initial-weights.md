# The repair of `data/initial-weights` stored other weights

- **Found by** an independent tester (a model).
- **Symptom:** a factory has a module-level generator, and a bit of that file flips before the first snapshot. The peer resumed with the right checksums, but wrote the factory's
  second result, and `verify --recompute` exited with status 2. Before the run began with the first result, that peer refused to start.
- **Cause:** the replay changes the recovered weights, so `_store_initial_weights` called the factory again, and did not compare the result with the run's hash.
- **Fix:** a start writes the weights before the replay, and only if they have that hash. A failed write is only logged. A running peer's restore does not use this path, so a full disk cannot end it.
- **Cost:** one more hash of the weights in a start that writes the file.
- **Tests:** `test_repair_of_the_initial_weights_stores_the_first_result` and `test_repair_beside_a_cached_state_stores_only_the_first_result`.
