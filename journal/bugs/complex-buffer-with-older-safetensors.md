# An allowed safetensors release could not export a complex64 buffer

- **Found by** an independent tester (a model).
- **Symptom:** with safetensors 0.6.2, `export` exited with "KeyError: torch.complex64".
- **Cause:** safetensors stores that dtype from 0.7, and the package required only 0.4.1.
- **Fix:** it requires 0.7.
- **Cost:** an upgrade may install a newer safetensors.
- **Test:** `test_required_safetensors_release_stores_complex64`.
