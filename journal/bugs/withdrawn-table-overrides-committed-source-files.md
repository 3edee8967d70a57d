# A withdrawn table hid a committed source's files

- **Found by** an independent tester (a model).
- **Symptom:** a lab that had proposed other files under the same name computed nothing.
- **Cause:** every table of run.toml supplied locations by name.
- **Fix:** a table of run.toml gives no location if its files have been hashed, to another digest than the committed or
  approved one of that name.
- **Cost:** none.
- **Test:** `test_unapproved_table_does_not_hide_the_committed_files`.
- **The first attempt failed:** the peer tried the table's files, read one block, and fell back. A tester defeated that
  with an equal first file, and `manifest` and `reference` had no fallback.
