# A joining lab wrote its own corpus digest to `founders.toml`

- **Found by** an independent tester (a model), in a fix that was never released.
- **Symptom:** a lab joined with the manifest of an incomplete copy, and repaired it. `init` then refused the right
  corpus of the next lab, which had got `founders.toml` from that one.
- **Cause:** `init --founders` compares only a scan with the founders' digest, but always wrote the digest of its own manifest.
- **Fix:** it keeps the founders' digest. The members still refuse a peer with another manifest.
- **Test:** `test_joining_lab_keeps_the_founders_corpus_digest`.
  The tester's reproduction now deletes the lab's `data/` with the repair, since that names the other corpus.
