# A lone member crashed after resuming from a checkpoint whose record was lost

- **Found by** independent testers (models).
- **Symptom:** `InvariantError: the record of step 65 does not chain`, and the next start fell back to step 20.
- **Cause:** a start logged the records inside snapshots, but also restored from checkpoints.
- **Fix:** it logs those of checkpoints too, and so does a peer with other members.
- **Cost:** none.
- **Test:** `test_record_of_a_checkpoint_is_logged_before_the_peer_resumes_from_it`.
