# Workers trained another function if a model had thread-local state

- **Found by** an independent tester (a model).
- **Symptom:** a custom model set a `ContextVar` at import and read it in `forward`. Every step differed from `reference`, and every check passed.
- **Cause:** a worker imported and sampled the model on its main thread, and computed shards on a thread with an empty context.
- **Fix:** the compute thread gets a copy of the context. A worker's sample runs on a thread that is started in the same way,
  so the worker exits if other thread-local state, such as a `threading.local`, changes the function by more than the tolerance.
- **Rejected:** importing the model on the compute thread, where a module that installs a signal handler would raise.
- **Cost:** a resumed run with such a context variable continues with the function of `reference`. Its earlier steps stay wrong.
  Runs up to numerics version 3 have no sample, so a `threading.local` is not detected there.
- **Tests:** `test_workers_compute_with_the_context_variables_of_the_import`, `test_sample_of_a_worker_shows_thread_local_state`.
