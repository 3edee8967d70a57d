# A second mesh with the same keys accepts the first one's snapshot (open)

- **Found by** an independent tester (a model).
- **Symptom:** a lab founded two meshes from one run.toml with one `keygen` key. The second resumed from a copy of the first's `snapshot-32`,
  and its steps then differed from the reference.
- **Cause:** `founders_id` hashes only names and certificates.
- **Not attempted,** for lack of time: a random id in `founders.toml`, which `init`, `join` and `fork` would have to pass on.
- **Test:** `test_tag_differs_between_meshes_that_are_founded_with_the_same_keys` is expected to fail.
