# A fork adopted another mesh's data directory

- **Found by** an independent tester (a model).
- **Symptom.** One lab restored the `data/` of another mesh with the same `run.toml`. Its peer refused to start, but `fork` accepted it, and the other labs' forks fetched those steps.
- **Cause.** Only a start compared `founders_id`, and a fork writes its own.
- **Fix.** `fork` makes the start's comparison for the directory that it copies.
- **Open.** `log`, `verify` and `export` read no `founders.toml`, and still show that directory's steps. Another tester (a model) found that `fork` compares neither `fork_id` with `founders.toml`, nor the
  founders of a local mesh's peers with each other. No fix of these was tried.
- **Cost.** None.
- **Test.** `tests/peer/test_fork_of_another_mesh.py`.
