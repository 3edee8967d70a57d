# An amendment committed private paths and passwords

- **Found by** an independent tester (a model).
- **Symptom:** an unrelated amendment replaced a source's location by the proposer's peer.toml path, which stopped the
  other labs, or by a URL with a password, which reached every log.
- **Cause:** the approved list was built from the run config with this lab's locations, and URLs were checked only when
  listed.
- **Fix:** a committed stream keeps its committed location, without any credentials. A new one has run.toml's, after
  the URL check. `fork` approves the committed locations too.
- **Cost:** none.
- **Test:** `test_private_locations_stay_in_their_lab`.
