# Buffers within their allowance exceeded the accepted cap

- **Found by** an independent tester (a model).
- **Symptom:** with 128 MiB of masks and the smallest accepted cap, no worker started.
- **Cause:** the fingerprint kept the modules of one call of the factory while it made another.
- **Fix:** it makes them in turn. If an earlier call's modules are still alive, as in a reference cycle, garbage is collected first.
- **Cost:** about 0.2 s for each such collection.
- **Test:** `test_start_of_a_worker_keeps_the_buffers_of_one_factory_call`.
