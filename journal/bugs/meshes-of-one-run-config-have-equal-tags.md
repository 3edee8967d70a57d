# Two meshes from one run.toml accepted each other's files

- **Found by** an independent tester (a model).
- **Symptom:** another mesh's `snapshot-32` or `log` in a lone member's `data/` counted as committed, with that mesh's amendment.
- **Cause:** the [fork tag](log-of-another-fork-counts-as-committed.md) of every unforked mesh was empty, and forks of two such meshes
  from one step had equal ids.
- **Fix:** a new `identity` has a `founders_id`, a hash of the founders' names and certificates, and the tag includes it. Joiners, forks
  and members with wiped disks derive it from `founders.toml`. A directory with steps keeps its own, since its files are tagged with it,
  and a start [compares it](data-directory-of-another-mesh-is-accepted.md).
  One that has lost its `identity` derives it again, and also accepts a vote with only the fork id.
- **Cost:** 17 bytes for each log entry of a new directory.
- **Remains:** format 4 compares only the fork id of a log entry or snapshot. A new mesh's id is now [random](meshes-with-equal-keys-have-equal-tags.md).
- **Tests:** `test_tag_is_equal_within_a_mesh_and_differs_between_meshes_of_one_run`,
  `test_peer_keeps_its_tag_and_resumes_after_the_loss_of_its_identity`.
