# A member with an abandoned history passed as current, or ended the majority

- **Found by** an independent tester (a model).
- **Symptom:** a whole mesh had returned to its backups and amended the run. One lab then restored a backup from before that return. With equally
  many steps, it reported `finished` with another checksum. With more, the two healthy peers exited, and advised moving their own `data/` away.
- **Cause:** only fetched records were compared with the log, and the peer that fetched them took itself for the wrong one.
- **Fix:** `mesh/replication/head_comparison.py`. A heartbeat has 8 bytes of its head's hash, which the recipient compares with its log once for
  each link. A peer that a majority contradicts exits with status 2. It serves no contradicting member while that may belong to a majority.
- **Cost:** about 20 bytes in each heartbeat, and at most one read of the log for each link. That comparison takes [12 µs](../cost-of-correctness-fixes.md#single-operations), and each later
  heartbeat 0.2 µs. While only one peer of each history is up, both log the contradiction and wait.
- **Limit:** [in two cases, a lagging member can copy the abandoned history](lagging-member-copies-abandoned-history.md#open-forms).
  The stale peer can receive a proposal before the majority's heartbeats, and then exit with a traceback. That was seen once, before the fix.
- **Test:** `test_member_with_an_abandoned_history_exits_and_the_majority_stays`.
