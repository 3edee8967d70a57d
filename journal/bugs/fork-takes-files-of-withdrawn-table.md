# A fork took a source's files from a table that had lost

- **Found by** an independent tester (a model).
- **Symptom:** after an unrelated amendment, a fork trained on the files of a withdrawn proposal of the same name.
- **Cause:** `fork` copied locations from every table of run.toml, and `amend` then hashed those files.
- **Fix:** it uses `read_stream_locations`, like the peer. Locations from peer.toml stay there.
- **Cost:** none.
- **Test:** `test_fork_does_not_take_the_files_of_a_table_that_lost`.
