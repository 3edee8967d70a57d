# A withdrawn table hid a committed source's files

- **Found by** an independent tester (a model).
- **Symptom:** a lab that had proposed other files under the same name computed nothing.
- **Cause:** every table of run.toml supplied locations by name.
- **Fix:** if those files do not hold the committed tokens, the committed location is used. Comparing the tables cannot
  tell the two apart, since only their files differ. A location in peer.toml never falls back.
- **Cost:** none.
- **Test:** `test_unapproved_table_does_not_hide_the_committed_files`.
