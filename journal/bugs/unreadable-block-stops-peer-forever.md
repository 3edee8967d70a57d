# An unreadable block stopped a peer, at every start or when it was fetched

- **Found by** independent testers (models).
- **Symptom:** `cannot read ...: Input/output error` and status 2 for a bad block in a checkpoint, a snapshot's header,
  a gradient or a vote. A running peer exited when a lagging one fetched such a gradient.
- **Cause:** only the reads of snapshot chunks caught the error, and the scrub and fetch jobs had no error handler.
- **Fix:** an unreadable frame is a corrupt frame, in `storage/frames.py`, so it gets the same repair. A start writes
  again only the pages that it can read. Errors that say nothing about a file, such as EACCES, are never taken for
  damage.
- **Cost:** none.
- **Test:** `test_member_starts_beside_an_unreadable_page`, `test_unreadable_vote_is_not_current`,
  `test_unreadable_gradient_is_served_as_missing`.
