# A mesh at another mesh's former path adopted that mesh's credentials

- **Found by** an independent tester (a model), in [an unreleased fix](new-mesh-admits-revoked-credential.md).
- **Symptom:** a lab moved its mesh aside, ran a second one with its key at that path, and moved the first back. That refused its own credential, and admitted the second's.
- **Cause:** the name of the revocations' copy in `/dev/shm` lacked `founders_id`.
- **Fix:** it includes that id.
- **Cost:** one more read of `founders.toml` at a start and for each `credential`.
- **Test:** `test_meshes_of_one_key_at_one_path_have_separate_copies`.
