# A refused `local` overwrote the stored run config

- **Found by** an independent tester (a model).
- **Symptom:** after a start with another corpus or base model, the mesh no longer resumed, and `reference` gave other
  checksums.
- **Cause:** only the peers compared the corpus and the initial weights, after run.toml was rewritten.
- **Fix:** `local` compares the whole identity, and reads a block of each source, before it writes.
- **Cost:** the initial weights are hashed once more if there is no snapshot, or `init_from` has changed.
- **Test:** `test_other_corpus_or_initial_model_changes_no_file`.
