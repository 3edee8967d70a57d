# A new mesh linked to a peer of another mesh with the same keys

- **Found by** an independent tester (a model).
- **Symptom:** labs founded a second mesh with their `keygen` keys, and one started its first directory. The others fetched its steps, with an
  amendment that nobody had approved in their mesh. Likewise, labs that each ran the same `init` trained as one mesh with three ids, and a
  directory that was rebuilt from another lab's `founders.toml` then refused its own backup.
- **Cause:** the handshake compared the founders' keys, but not the [random `founders_id`](meshes-with-equal-keys-have-equal-tags.md).
- **Fix:** it includes that id, so both cases get `founders.toml differs` before any step.
- **Cost:** labs that each run `init` must copy one lab's `founders.toml`. The manual has always had one lab run it. Their commands have the
  same inputs as those of a second mesh, so no id can both link the former and separate the latter.
- **Test:** `test_peers_with_equal_keys_and_another_founders_id_link_only_with_one_file`.
