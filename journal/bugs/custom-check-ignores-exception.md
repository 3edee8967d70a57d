# The check of a custom model ignored an exception

- **Found by** an independent tester (a model).
- **Symptom.** A layer cached a tensor derived from a parameter in a dict, behind a projection that starts at zero. The run ended with
  status 0, and that parameter had not changed.
- **Cause.** Only the pass at perturbed weights sees behind a zero layer. Any exception in it was taken for a domain error, here PyTorch's
  refusal to run a graph backward twice.
- **Fix.** After an exception, the pass is repeated at the initial weights, and the model is refused if that raises too.
  A run of an earlier numerics version only logs a warning, so that it stays open to new members.
- **Cost.** One more pass, after such an exception only.
- **Tests.** `test_model_that_stages_cannot_compute_is_refused[cached_parameter]`, `test_stored_run_with_a_cached_parameter_stays_open_to_new_members`.
