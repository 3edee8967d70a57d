# `export` wrote the step before a lone member's truncated last record

- **Found by** an independent tester (a model).
- **Symptom:** with 20 bytes cut from the log, `verify` said "19 steps, intact", and `export` wrote step 19 of 20.
- **Cause:** readers ignored the accepted vote, which is a commit for a lone member.
- **Fix:** `export` without `--step` fails until the peer has run. `verify` warns and passes, since a kill leaves the same files.
- **Cost:** none. A log that ends exactly before that entry still exports step 19: a running peer has that state at every step.
- **Test:** `test_incomplete_last_record_is_no_defect_but_blocks_a_default_export`.
