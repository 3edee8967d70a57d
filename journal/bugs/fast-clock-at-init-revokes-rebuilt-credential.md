# A fast clock at `init` revoked a rebuilt lab's new credential

- **Found by** an independent tester (a model), in [an unreleased fix](new-mesh-admits-revoked-credential.md).
- **Symptom:** `init` ran with a clock that was an hour ahead. Within that hour, a lab ran `init --founders` and `credential`, and its pilot was refused.
- **Cause:** the first generation was a time, and higher than the rebuilt directory's. Their order was then unknown, so neither stayed valid.
- **Fix:** a mesh's first generation is a random number below every time.
- **Cost:** none. Two meshes of one key draw the same number with a probability of 2^-41.
- **Test:** `test_rebuilt_directory_keeps_its_generation_although_init_had_a_fast_clock`.
