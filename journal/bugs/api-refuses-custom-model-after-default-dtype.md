# The Python API refuses a custom model after `torch.set_default_dtype`

- **Found by** an independent tester (a model). It is open.
- **Symptom:** after `torch.set_default_dtype(torch.bfloat16)`, `api.export_model` says that a valid model's results differ between processes.
- **Cause:** the model is built with the calling program's default dtype.
- **Failed attempt:** each function of the API set float32 while it could build a model. A second tester (a model) found that this
  refused a model whose own module sets the default dtype, if the program had imported it: a cached module does not execute again.
  The API cannot tell who set the dtype, and that case had worked, so the change was reverted.
- **Rejected:** resetting it before each piece of the model's code, which would change a stored model that sets it itself.
- **Untried:** using the default dtype that a new process has after it has imported the factory's module.
- **Test:** `test_custom_model_is_exported_whatever_the_callers_default_dtype` is expected to fail.
