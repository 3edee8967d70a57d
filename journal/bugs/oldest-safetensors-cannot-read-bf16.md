# The oldest allowed safetensors could not read bf16 weights

- **Found by** an independent tester (a model), with the oldest allowed version of each dependency.
- **Symptom:** with safetensors 0.4.0, a bf16 `init_from` ended in a traceback.
- **Cause:** that version looks for the type in NumPy.
- **Fix:** the package requires 0.4.1, with which the tester loaded SmolLM2.
- **Cost:** none.
- **Test:** none, since the suite runs on one version of each dependency.
