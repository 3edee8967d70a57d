# The export of special buffers was wrong or impossible

- **Found by** an independent tester (a model).
- **Symptom:** a buffer `table.conj()` was exported with the opposite imaginary parts. With a complex128 buffer or
  `get_extra_state`, the export failed, so the trained weights could not be retrieved.
- **Cause:** safetensors writes a tensor's storage, without its conjugate flag, and stores only dense tensors of some dtypes.
- **Fix:** such a view is resolved, or omitted if another entry has its storage. What safetensors cannot store is omitted with
  a warning, also for `init_from`. It is a constant, so the factory supplies it.
- **Left:** safetensors' own `load_model` raises for a model with such state, whatever the file holds. `load_state_dict` loads it, and is the documented call.
- **Cost:** none.
- **Test:** `test_state_that_safetensors_cannot_store_is_exported`.
