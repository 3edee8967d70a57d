# The repair of one log record discarded all later ones

- **Found by** independent testers (models).
- **Symptom:** after one flipped bit in an old record and a restart, `export` refused every kept step until another lab
  started its peer. The peer needed its deleted `init_from` model and could not start. On a full disk it counted no
  snapshot as verified and freed nothing. A fetched permanent checkpoint became unusable for good, while `verify` called
  it intact.
- **Cause:** a member moved all entries after the corrupt one to `log-discarded`, fell back to a state before it, and
  then fetched abbreviated records. A fetched snapshot had no copy of its record.
- **Fix:** the log keeps its gap, the peer resumes from its latest state, and `mesh/replication/repair.py` fetches only
  the lost records. While a lost record may be the latest change of members, the peer takes no part in consensus. Every
  snapshot has a copy of its entry, which a start adds to older files. A complete record in `log-discarded` replaces an
  abbreviated one, and `verify` reports a snapshot without one.
- **Cost:** a fetched reply may omit records (mesh protocol 4). `test_member_fetches_a_corrupt_record_again` required
  `log-discarded`; it now requires its absence and a start at the last step.
- **Test:** `tests/storage/test_damaged_files.py`, `tests/simulator/test_disk_repair.py`.
