# The oldest allowed safetensors could not read bf16 weights

- **Found by** an independent tester (a model), with the oldest allowed version of each dependency.
- **Symptom:** with safetensors 0.4.0, a bf16 `init_from` ended in a traceback.
- **Cause:** that version looks for the type in NumPy.
- **Fix:** the package requires a later version. The tester loaded SmolLM2 with 0.4.1.
- **Cost:** none.
- **Test:** `test_bf16_checkpoint_is_imported_exactly` fails with 0.4.0. `.ci/check-package oldest` runs it with the oldest allowed version.
