# The Python API refused a custom model after `torch.set_default_dtype`

- **Found by** an independent tester (a model).
- **Symptom:** after `torch.set_default_dtype(torch.bfloat16)`, `api.export_model` said that a valid model's results differ between processes.
- **Cause:** the model was built with the calling program's default dtype.
- **Fix:** each function of the API sets float32 while it can build a model, and then restores the caller's. `on_step` runs with the caller's.
- **Rejected:** resetting it before each piece of the model's code, which would change a stored model that sets it itself.
- **Cost:** the setting is global, so the program's other threads have float32 during such a call.
- **Test:** `test_custom_model_is_exported_whatever_the_callers_default_dtype`.
