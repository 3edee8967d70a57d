# Buffers within their allowance exceeded the accepted cap

- **Found by** an independent tester (a model).
- **Symptom:** with 128 MiB of masks and the smallest accepted cap, no worker started.
- **Cause:** the fingerprint kept the modules of one call of the factory while it made another. Also, the
  allowance of 160 MiB had to hold PyTorch's 90 MiB of imports for the meta device, so launches still failed under `rlimit`.
- **Fix:** it makes them in turn. If an earlier call's modules are still alive, as in a reference cycle, garbage is collected first.
  The plan adds those imports where buffers leave no room for them.
- **Cost:** about 0.2 s for each such collection. With over 70 MiB of buffers, the smallest cap grows by up to 90 MiB.
- **Tests:** `test_start_of_a_worker_keeps_the_buffers_of_one_factory_call`,
  `test_plan_has_room_for_the_allowed_buffers_beside_the_meta_device`.
