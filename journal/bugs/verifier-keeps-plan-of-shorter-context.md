# The verifier failed on every task after the context length had grown

- **Found by** an independent tester (a model).
- **Symptom.** Required audits stalled the run, and samples stopped, also after a restart.
- **Cause.** The verifier kept the memory plan of the unamended model.
- **Fix.** A change of the model replaces the plan. It also drops the open sample, which the new process would compute with another `rope_theta`.
- **Test.** `test_samples_continue_after_the_context_length_has_grown`.
