# The pretraining recipe failed as written

- **Found by:** An independent tester (a model), in two ways.
- **Symptom:** Its `peer.toml` block was invalid TOML after `join`. A lab without `--address` could get no pilot, and `doctor` said `ok`.
- **Cause:** `join` copies the inviter's `[storage]`, which the block declared again. Without `listen`, a peer has only a random loopback port.
  No test ran the recipe's own text.
- **Fix:** The recipe gives `[storage]` to the inviter, and `listen` to a lab without an address. Without `listen`, `peer` and `doctor` refuse
  the kinds `external` and `lambda`, and `credential` warns. For `command`, which may start its workers on the peer's host, `doctor` warns.
- **Cost:** Such a peer, which could only vote, no longer starts until it has `listen`.
- **Test:** `test_three_labs_follow_the_recipe_and_all_compute`, which reads the page, and `test_remote_workers_need_a_listen_address`.
