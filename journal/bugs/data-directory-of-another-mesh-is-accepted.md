# A peer accepted the whole `data/` of another mesh

- **Found by** an independent tester (a model).
- **Symptom:** one lab restored `data/`, with its `identity`, from another mesh of the same run.toml. All members fetched and committed
  that mesh's steps, with an amendment that none had approved.
- **Cause:** `claim_directory` replaced the `founders_id` of `founders.toml` by the stored one, without comparing them.
- **Fix:** format 5 refuses another `founders_id` if the directory has a logged or accepted record, or a snapshot. Before that, it
  [adopts the new id](corrected-founders-make-own-votes-foreign.md). Addresses and `members.toml` do not affect the id.
- **Failed attempt:** a refusal after any vote also refused a lab that had corrected its `founders.toml`, since a first start writes a vote.
- **Remains:** format 4 is not compared. An earlier release stored no id, and one that is derived after the loss of `identity` may be mistaken.
- **Cost:** the comparison of the ids takes [22 µs](../cost-of-correctness-fixes.md#single-operations).
- **Tests:** `test_data_directory_of_another_mesh_is_refused`, `test_first_record_binds_a_directory_to_its_corrected_founders`.
