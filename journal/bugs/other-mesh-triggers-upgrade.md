# A refused peer of another mesh with equal keys started an upgrade, or stopped a lone member

- **Found by** an independent tester (a model). The stop was found by a search for the same mistake.
- **Symptom:** labs founded a second mesh with their keys and run config, and one started its first directory, at step 60. Another lab then upgraded at step 5 instead of 50.
  Likewise, the members of a mesh that had grown made their founder's next mesh exit as an old copy.
- **Cause:** [the handshake compared `founders_id`](meshes-with-equal-keys-link.md), but upgrade reports and member notices, which need no link, did not.
- **Fix:** both include it. A mesh of an earlier release has no id, and keeps both values.
- **Cost:** 16 bytes in each upgrade report, and one hash at a peer's start.
- **Tests:** `test_upgrade_of_a_mesh_with_equal_keys_does_not_count` and `test_notice_does_not_stop_another_mesh_with_equal_keys`.
- **Between unreleased commits:** 86621c8c has a `founders_id`, but omits it from its reports. An independent tester (a model) showed that a stopped peer of that commit therefore
  does not follow a staged upgrade. Meshes of the releases do. The changelog tells such a mesh to upgrade at one `--until-step`.
