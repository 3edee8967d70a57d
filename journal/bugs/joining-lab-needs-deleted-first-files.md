# A joining lab needed first files that had been dropped and deleted

- **Found by** an independent tester (a model).
- **Symptom:** `init --founders` failed. If a pattern still matched some files, it built the manifest of another corpus.
- **Cause:** it always scanned the first files, whose digest is part of the run's identity.
- **Fix:** it takes a member's manifest with `--manifest`, and the error says so. The peer cannot fetch that manifest, since
  its handshake already needs the digest.
- **Cost:** such a lab gets a fourth file from a member. As for a founder, a copy with other content then shows only when a step reads it.
- **Test:** `test_init_takes_a_members_manifest`.
- **Limit:** without `--manifest`, `init` cannot tell that a pattern has lost files, since no file that it is given holds the
  digest. The members then refuse the peer, as they do with any other corpus.
