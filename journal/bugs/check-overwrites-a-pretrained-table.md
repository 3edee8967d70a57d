# The check of a custom model overwrote a pretrained table, and the run started from -128

- **Found by** an independent tester (a model). No release trained from such weights in a command; 4aa466f6 overwrote the table too, which a second run of one Python program would have read.
- **Symptom:** with `nn.Embedding.from_pretrained(TABLE, freeze=False)` of a module-level tensor, a healthy machine logged that it was faulty, and committed steps from a table of -128. `reference` agreed.
- **Cause:** the check overwrites the factory's parameters, and so the table. The second and third creation of the initial weights read it, and outvoted the first.
- **Fix:** the check, the load of `init_from` and the export work on copies of the storages, and then restore each tensor that existed before the factory's call.
  A factory's first result is final, and is the one that `data/` stores, since a factory can also have its own generator or initialize a cached tensor in place.
  Built-in models and `init_from` are still created twice. Six factories with such state give the step 1 checksum of 4aa466f6 at numerics version 5, and both refuse a seventh.
- **Open:** a bit that changes in a factory's weights before their first hash. A second call cannot tell that from a factory's own state.
  The copy also [hid overlapping slices of a NumPy array](overlapping-parameters-train-independently.md), which is fixed.
- **Cost:** a copy of the parameters for each of those operations, not timed. A module-level `nn.Parameter` takes 4 more bytes a value meanwhile.
- **Tests:** tests/model/test_custom_shared_tensors.py and tests/peer/test_initial_state.py. `test_wrong_creation_of_a_custom_model_is_discarded` is expected to fail.
