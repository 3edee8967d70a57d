# A second mesh with the same keys accepted the first one's snapshot (partly open)

- **Found by** an independent tester (a model).
- **Symptom:** a lab founded two meshes from one run.toml with one `keygen` key. The second resumed from a copy of the first's `snapshot-32`,
  and its steps then differed from the reference.
- **Cause:** `founders_id` hashed only names and certificates.
- **Fix:** `init` and `local` write a random `founders_id` into a new mesh's `founders.toml`. Joiners and forks copy it. A file without one keeps the hash.
- **Cost:** earlier releases cannot read a new `founders.toml`. A repeated `init` with the same keys now needs `--founders` to receive the first one's `data/`.
- **Open:** `init --founders FILE` joins the mesh that FILE names, so two such commands give one mesh, even if FILE is hand-written, as the
  tester's was. They have the same inputs as a lab that rebuilds its directory for a backup of `data/`, which must stay accepted.
- **Tests:** `test_tag_differs_between_meshes_that_are_founded_with_the_same_keys`, `test_lab_that_joins_again_gets_the_tag_of_its_mesh`.
  `test_tag_differs_between_meshes_that_are_founded_from_one_founders_file` is expected to fail.
