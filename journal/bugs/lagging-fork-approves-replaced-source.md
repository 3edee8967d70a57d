# `amend` in a fork with a partial log approved a source that the parent had replaced

- **Found by** an independent tester (a model). [A fix](init-drops-digest-of-dropped-source.md) introduced it, and it was never released.
- **Symptom:** a lab's fetch was interrupted, and its log ended with a pending source that later got other `files`. `amend` with the parent's list approved the earlier tokens, so the fork's first step waited.
- **Cause:** `pin_amendments` used the fork's step also to decide which sources of the log's list were in effect.
- **Fix:** the fork's step decides only which sources need no files.
- **Cost:** none.
- **Test:** `test_amend_replaces_a_source_that_is_pending_at_the_end_of_a_forks_partial_log`.
