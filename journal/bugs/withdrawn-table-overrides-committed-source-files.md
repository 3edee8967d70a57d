# A withdrawn table hid a committed source's files

- **Found by** an independent tester (a model).
- **Symptom:** a lab that had proposed other files under the same name computed nothing.
- **Cause:** every table of run.toml supplied locations by name.
- **Fix:** if a lab has files both at the table's location and at the committed one, it hashes the table's, and ignores
  the table if they hold other tokens.
- **Cost:** such a lab hashes its copy once.
- **Test:** `test_unapproved_table_does_not_hide_the_committed_files`.
- **The first attempt failed:** the peer tried the table's files, read one block, and fell back. A tester defeated that
  with an equal first file, and `manifest` and `reference` had no fallback.
- **So did the second:** it trusted only an earlier scan, which a rewritten file makes void.
