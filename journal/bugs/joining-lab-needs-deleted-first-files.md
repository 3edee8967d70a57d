# A joining lab needed first files that had been dropped and deleted

- **Found by** an independent tester (a model).
- **Symptom:** `init --founders` failed. If a pattern still matched some files, it built the manifest of another corpus.
- **Cause:** it always scanned the first files, whose digest is part of the run's identity.
- **Fix:** it takes a member's manifest with `--manifest`, and the error says so. The peer cannot fetch that manifest, since
  its handshake already needs the digest.
- **Cost:** such a lab gets a fourth file from a member. As for a founder, a copy with other content then shows only when a step reads it.
- **Test:** `test_init_takes_a_members_manifest`.
- **A second fix:** without `--manifest`, `init` still exited with 0 if a pattern had lost some files. `founders.toml` now
  holds the corpus digest, and `init` refuses a scan that differs. A run with a numerics version below 4 lacks that key,
  which ce3ffbc cannot read, so there only the members refuse the peer.
