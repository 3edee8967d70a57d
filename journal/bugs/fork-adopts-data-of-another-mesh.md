# `fork`, `log`, `verify` and `export` adopted another mesh's data directory

- **Found by** independent testers (models).
- **Symptom.** One lab restored the `data/` of another mesh or fork with the same `run.toml`. Its peer refused to start, but `fork` accepted it, and the other labs' forks
  fetched those steps. `log`, `verify` and `export` showed them. A start accepted the `data/` of a reference run.
- **Cause.** Only a start compared `fork_id` and `founders_id`, and a reference run has neither.
- **Incomplete fix.** A comparison in `fork` itself covered one id, one directory and one command.
- **Fix.** `find_data`, through which every command opens a directory, makes the start's comparison. A `reference_id` counts as another `founders_id`.
  A fork of a whole local mesh also compares its peers' `founders.toml`.
- **Remains.** Without a readable `founders.toml` nothing is compared, so that the steps can still be exported. Format 4 has only a `fork_id`.
- **Cost.** Each opening parses `founders.toml`, which takes [0.5 ms](../cost-of-correctness-fixes.md#single-operations) for three members.
- **Test.** `tests/peer/test_fork_of_another_mesh.py`.
