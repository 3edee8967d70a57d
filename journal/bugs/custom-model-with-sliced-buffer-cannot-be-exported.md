# A custom model with a sliced buffer could not be exported

- **Found by** an independent tester (a model).
- **Symptom.** A model with the buffer `table[:context_length]` trained, but `export` raised. Adding `.clone()`
  to the factory was no remedy, since `export` refuses edited code.
- **Cause.** Safetensors' `save_model` and `load_model` refuse a tensor that does not cover its storage.
- **Fix.** `export` and `init_from` clone such tensors first.
- **Cost.** None. A user's own `load_model` call still needs the clone, or `load_state_dict` instead.
- **Test.** `test_model_with_sliced_buffers_is_exported_and_is_a_valid_init_from`.
- **Second find:** Safetensors also refuses a buffer that is the transpose of another. The export now copies every tensor
  that is not contiguous, and the same test has such buffers.
